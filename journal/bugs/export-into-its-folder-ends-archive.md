# An export ended the archive whose folder it used

**Found by.** A model that tested result folders and the commands that write them, from outside.

**How it showed.** The archive exited 2, and nothing freed the workers' disks.

**Cause.** A busy folder was bad input for every command.

**Fix.** Only an export that meets another export is refused. Every other pair takes turns.

**Test.** `test_an_archive_refuses_a_second_and_outlasts_exports` in `tests/system/test_shared_folders.py`. It fails on
78634f5.

**Cost.** None.
