# A pause starved its own rebuild

**Found by.** A model that tested the core under faults.

**How it showed.** No job started on an idle cluster.

**Cause.** Spares were held back for the dead members of the job that waited for the rebuild.

**Fix.** None are held for a job whose save is lost.

**Test.** `WeakSaves.APauseHoldsNoWorkerBackFromTheRebuildThatItWaitsFor`.

**Cost.** None.
