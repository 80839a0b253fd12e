# A small cluster stopped repairing after one loss

**Found by.** A model that tested saves and repair from outside.

**How it showed.** With one of four workers dead, the others never got their copies back after a change of disk, and
`node remove` refused the dead one for ever.

**Cause.** The dead worker's name stayed in the placement, as dropping it gained nothing, and a repair began only if
every name was up.

**Fix.** A task leaves out the places that it cannot call on. The name stays, so the copy counts again if its worker
returns. `node remove` accepts a worker once its data is as safe as the rest allow.

**Test.** `ASmallClusterGoesOnRebuildingAndCheckingAfterALoss` in `tests/unit/leader/repair_test.cpp`.

**Cost.** A worker of an earlier release cannot carry out a task that has an empty place, so upgraded workers are chosen
first.
