# Coordinators with refuted records deleted newer files

**Found by.** A model that tested the spare log from outside.

**How it showed.** With only `etcd/` an old copy, a second start emptied `files/`, though it said that nothing is deleted.

**Cause.** Files that no record names were tidied away before workers had vouched for the records.

**Fix.** A coordinator deletes files only once they have. The first fix covered only a lone one; three did the same, and so
did one that was joining. They still fetch the files that they lack meanwhile.

**Test.** `test_refuted_records_delete_no_file` in `tests/system/test_shortened_etcd.py`.

**Cost.** None.
