# A worker stayed draining, and gave no reason

**Found by.** A model that tested saves and repair from outside.

**How it showed.** On five workers, two of them full, a drained worker stayed `draining` for good with an empty note.

**Cause.** No note was written for it.

**Fix.** The note names the job whose data the others cannot protect as well, and says what to do. The testing model's script
asks for `drained` there, which I did not follow. With two disks that have room, no placement without that worker
survives three losses, so `drained` would be the false claim of [the related bug](drained-although-protection-fell.md).
The worker becomes `drained` once there is room, or can be stopped and removed.

**Test.** `Drains.AJobGoesOnSavingAsSafelyWhileAWorkerThatItNeedsIsDraining`.

**Cost.** None.
