# A killed archive left a half-made mark in its folder

**Found by.** The fault campaign, with `--study --storage` and seed 3.

**How it showed.** An archive that was killed and run again had one hidden file more than an undisturbed one. No result differed.

**Cause.** The mark that names a folder's job is written under no lock, so nothing dared to remove a partial one.

**Fix.** Each command removes them once the mark is in place. One whose own was removed under it finds the mark made.

**Test.** `test_a_mark_that_a_killed_command_left_half_made_is_removed` in `tests/system/test_shared_folders.py`.

**Cost.** None.
