# A save in flight counted its copy on a disk that had died

**Found by.** The leader's seeded schedules on disks, once other messages had changed their draws.

**How it showed.** A save that was held up for 18 s committed with a copy on a dead disk, and the safer save before it was deleted.

**Cause.** Only a restart put the copies of saves in flight in doubt.

**Fix.** So does an unwritable disk that loses its whole inventory.

**Test.** `DiskSchedules`, seed 441 at the time.
