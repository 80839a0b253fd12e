# A newer folder that had started beside an empty one got no quorum

**Found by.** A model that tested the operator's tools.

**How it showed.** The third had a backup, and started last. Nothing answered.

**Cause.** A coordinator asked whether it should prevail only before its etcd started.

**Fix.** It asks until that etcd has had a quorum, and stops it if so.

**Test.** `test_a_newer_folder_prevails_though_it_has_started_beside_an_empty_one`.

**Cost.** None.
