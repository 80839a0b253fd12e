# An old heartbeat revived a lost worker

**Found by.** The simulated leader's audit of protection, in seed 24, once other changes had shifted that schedule.

**How it showed.** A dead worker that had been given up was listed as up again for about ten seconds, and `protection` counted its copies.

**Cause.** The leader forgot the number of a worker's latest report as soon as it gave the worker up. A report that an old link had held back then passed for a new one.

**Fix.** The number is kept until the worker returns or is removed. The first guess, a change to repairs, was wrong.

**Test.** `Faults/Schedules.ClaimNoMoreProtectionThanTheDisksGive/4`.

**Cost.** None.
