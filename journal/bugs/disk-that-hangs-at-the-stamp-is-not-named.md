# A disk that hung as its folder was stamped was never named

**Found by.** `test_a_disk_that_hangs_is_named`, which failed once on a busy machine.

**How it showed.** `nodes` did not say that the disk hangs.

**Cause.** Only writes of `disk.json` were timed. The same thread writes the stamp, once, and then never got to the next.

**Fix.** That write is timed too.

**Test.** `test_a_disk_that_hangs_as_its_folder_is_stamped_is_named` in `tests/system/test_sick_coordinators.py`.

**Cost.** None.
