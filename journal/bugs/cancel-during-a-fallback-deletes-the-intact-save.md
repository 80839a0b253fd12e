# Cancelling a job while it caught up lost its save

**Found by.** A model that read the new fallback, and tried to break it on real clusters.

**How it showed.** A worker with the only copy of a weak save was off for 15 s, so the job went back to its fallback. It
was then cancelled. The worker returned and was told to delete the save, and the job could never be exported. 78634f5
would have waited, so my fix had caused this. The client also put the refusal down to a missing leader.

**Cause.** The first records that were made again replaced all the old ones, and the lost save was given up with them.

**Fix.** The lost save and its output stay whole until the job has caught up, so it can always go forward to them. The
write that chooses one set of output names the other as superseded, and no export begins until that has gone. So a
change of leader in between leaves neither a gap nor a repeat. The client now prints the leader's own reason.

**Test.** `WeakSaves.OneThatReturnsCountsWithAllItsRecordsThoughSomeWereMadeAgain`.

**Cost.** Those steps' output is on disk twice meanwhile, and an export waits two seconds more. If a cancelled job's
machines never return, it can only be branched from its earlier save.
