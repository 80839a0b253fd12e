# A worker was shown as drained although protection had fallen

**Found by.** A model that tested saves and repair from outside.

**How it showed.** Draining one of four workers with room took protection from 3 to 2. It needed no fault on a cluster
of four.

**Cause.** A drained worker's copies had to leave even at a loss, and new saves left it out at once.

**Fix.** A copy leaves a drained worker only if the result is no weaker, in workers and in racks, than what there is
with that copy counted. A running job also keeps it as a holder while its saves would be weaker without. Otherwise they
would all have been put off for being weak. Only a worker that holds part of the job's last save is kept so, since any
other may already have been shown as `drained`.

**Test.** `Drains.AJobGoesOnSavingAsSafelyWhileAWorkerThatItNeedsIsDraining` and
`NoneCostsAFinishedJobAWorkerOrItsRack`.

**Cost.** On four workers or fewer, a worker with data never becomes `drained`. To make such a cluster smaller, stop the
worker and remove it.
