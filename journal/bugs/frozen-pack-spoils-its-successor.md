# A frozen pack woke and spoiled its successor

**Found by.** A model that tested the fixes to result folders.

**How it showed.** Without `flock`, a pack that had been stopped on another machine wrote into the pack that had taken
over and exited 0.

**Cause.** The new pack truncated the unfinished file, which the old one still had open. Exports made a new file, so I
had not seen it.

**Fix.** An unfinished file is unlinked before it is laid out, and the lock is checked once it is open.

**Test.** `ResumableFile.AWriterThatHasLostItsLockCannotReachItsSuccessorsFile`.

**Cost.** None.
