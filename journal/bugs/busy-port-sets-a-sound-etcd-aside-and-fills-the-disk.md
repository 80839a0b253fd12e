# A port that was taken made a lone coordinator set a sound etcd aside

**Found by.** A model that tested the spare log from outside.

**How it showed.** etcd's port was taken for 4 s. The log spoke of damage, and the 128 MB that were set aside filled a small disk.

**Cause.** The spare log's own fix: any three early exits counted as damage, and nothing that was set aside was ever removed.

**Fix.** An exit counts only if etcd's ports are free. The rest went with [the thinning](set-aside-records-are-never-thinned.md).

**Test.** `test_a_port_that_is_taken_is_not_taken_for_damage` in `tests/system/test_shortened_etcd.py`.

**Cost.** None.
