# A lone coordinator's hanging disk was not named

**Found by.** A model that tested the coordinators from outside, as a lead.

**How it showed.** Commands said only that etcd did not answer yet, and `nodes` had no note.

**Cause.** A hang is noticed by the write that raises a disk's age, and a lone coordinator's disk has no age.

**Fix.** It writes its `disk.json` again every 2 s. `nodes` names a write that has taken 10 s, and so does the refusal once
etcd has stopped answering. The first try also stretched every limit of time 25-fold, as for three slow disks, so that the
refusal came after 75 s. A lone coordinator's limits now stay as they are.

**Test.** `test_a_disk_that_hangs_is_named` in `tests/system/test_sick_coordinators.py`, for one and for three.

**Cost.** One small write every 2 s.
