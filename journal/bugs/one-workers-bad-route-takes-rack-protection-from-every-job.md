# One worker's bad route took a rack from every job

**Found by.** A model that tested saves and repair from outside.

**How it showed.** One worker could not reach the other rack. Another job, whose links were sound, then saved within one
rack and was lost with it.

**Cause.** One owner's word made a holder unfit for the whole cluster.

**Fix.** A failed copy counts against the pair. For all other senders the holder is left out only if the rest protect as
well. A worker that fails to reach most holders is itself left by its job, if there is a spare.

**Test.** `FailedLinks.OneWorkersBadRouteCostsNoJobItsRack` and `AJobLeavesAWorkerThatReachesNoOther`.

**Cost.** Where a bad holder cannot be spared, each sender finds it out for itself, in 20 to 40 s. Such a sender's
placement is computed alone, which I have not timed with thousands of them.
