# One hung disk blocked every upload

**Found by.** A model that tested saves and repair from outside.

**How it showed.** With one idle worker of thirteen hung, `submit` of a start file failed after ten minutes.

**Cause.** The coordinator dropped the names of the holders that had failed, so every try had the same placement.

**Fix.** The owner's refusal names them, and the coordinator tells the leader. The next try avoids them, or the owner if
it was that which did not answer. The testing model's case takes 21 s.

**Test.** `test_an_upload_goes_round_a_disk_that_hangs` in `tests/system/test_sick_disks.py`, which fails on 78634f5.

**Cost.** One optional member in a keeper's reply.
