# A backup that 0.2.0 made trusted a worker that had lost its note or its disk

**Found by.** A model that tested the fixes for copies from outside.

**How it showed.** Such a backup was restored after the upgrade. The only worker that knew better had a zeroed note, or an
empty folder beside a majority that had been off since. The old records were shown, and a job's id was used again.

**Cause.** Two exceptions in `leader/roll_call.cpp` for workers that the records have as of an earlier release. They let what
those stored open with no administrator, though a worker's folder is missing or it never wrote a note.

**Fix.** The first is gone: a copy waits for every disk, whichever release made it. The second cannot simply go. 0.1.0 kept no
notes, and four of six one-step runs of 0.2.0 ended with a worker that had none, so copies of ordinary folders would need an
administrator. The worker now says whether it has *lost* its note: the file is there but unreadable, or `testimony.written`,
which it makes after its first note, is there without it. Such a worker vouches for no copy. The ids of new jobs
[leap after any copy](whole-restore-uses-job-ids-again.md).

**Left open then,** and [since closed](old-backup-believes-a-worker-without-a-note.md). That worker was believed. It may know better if the cluster went on under 0.1.0, or if its note was deleted or
emptied before 0.3.0 had written one. Its folder is then one that those releases leave in ordinary use, so no rule can refuse the
first and open the second.

**Test.** `RollCallOfAnEarlierRelease` in `tests/unit/leader/roll_call_test.cpp`, and
`Witness.ANoteThatIsDamagedOrDeletedIsKnownToHaveBeenThere`.

**Cost.** A copy of an earlier release's folder that lacks a worker's needs an `accept-loss`, which loses nothing.
`test_a_stored_job_exports_what_it_did` opens each sample so, and also as an upgrade in place, which needs none.
