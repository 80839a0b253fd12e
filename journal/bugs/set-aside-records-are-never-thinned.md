# Records that were set aside filled a coordinator's disk

**Found by.** A model that tested the operator's procedures from outside.

**How it showed.** After one newer folder was put back, the other two kept their old records for good, and disks of 300 MB
were full.

**Cause.** The fix that set records aside thinned them only as a coordinator joined, and only if workers had vouched for the
others by then.

**Fix.** They are thinned whenever the coordinator's own records are sound and vouched for.

**Test.** `test_records_that_were_set_aside_make_room_once_others_are_vouched_for` in `tests/system/test_sick_coordinators.py`.

**Cost.** None.
