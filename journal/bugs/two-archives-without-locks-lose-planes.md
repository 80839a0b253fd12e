# Two archives lost planes where there is no flock

**Found by.** A model that tested result folders and the commands that write them, from outside.

**How it showed.** Both exited 0, and 200 of 500 planes were gone for good.

**Cause.** Where `flock` fails, every lock was reported as taken. The slower archive renamed its older file over the
newer.

**Fix.** A lock is now a file that is made exclusively. It names its process, so a holder that was killed on the same
machine is replaced at once. It also carries a beat, by which others judge a holder on another machine. A holder checks
that it still has the lock before each rename, and whoever takes over first removes the pending files. An archive holds
a second lock for its whole life, so another is refused.

**Test.** `test_an_archive_refuses_a_second_and_outlasts_exports` in `tests/system/test_shared_folders.py`, and
`PathLocks` in `tests/unit/base/path_lock_test.cpp`. The system tests fail on 78634f5.

**Cost.** After a command was killed on another machine, or before a reboot, the next one in that folder waits 20 s.
Several machines were imitated by a lock file with another machine's name; no real parallel file system was at hand.
