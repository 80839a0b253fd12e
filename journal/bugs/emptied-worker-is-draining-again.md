# A drained worker whose files had gone was shown as draining again

**Found by.** The simulation, in seeds beyond those that CI played.

**How it showed.** In seed 598, once every drained worker lost its disk, such a worker went back to `draining` during a
shutdown.

**Cause.** The leader still had its old listing of stray copies, and had them checked.

**Fix.** A listing is forgotten when its worker restarts, or no longer has the dataset. A drained worker that still has
the only copies within reach is rightly shown as draining again.

**Test.** `DiskSchedule.ADrainedWorkerIsNotNeededAgain`.

**Cost.** None.
