# Beside full disks, a save with no copies replaced a safe one

**Found by.** A model that tested saves and repair from outside.

**How it showed.** With five of six disks full, protection fell from 3 to 0 with no warning, and one lost disk destroyed
the job.

**Cause.** Full disks were left out of new placements, and nothing compared the new save with the old.

**Fix.** A routine save that is weaker than the last, in workers or in racks, is dropped, and `status` says why. After
ten minutes without a save it commits, and the safe one stays as [the
fallback](early-worker-after-a-power-cut-replaces-the-safe-save.md). Those minutes count from the first save that failed
or was dropped. Counting them from the first weak one kept a job that had just shrunk away from a full disk unsaved for
twenty.

**Test.** `WeakSaves.RoutineOnesArePutOffWhileDisksAreFullAndStatusSaysSo` and the test after it.

**Cost.** Up to ten more minutes of steps to compute again if a worker fails during a shortage. The dropped saves are
written and sent in vain.
