# The fallback went while snapshots still had one copy

**Found by.** A model that read the new fallback, and tried to break it on real clusters.

**How it showed.** The first save after a shortage was fully protected before the snapshots of that time had been
repaired. The fallback went, and one lost disk then lost them.

**Cause.** Only the latest save was compared with the fallback.

**Fix.** The fallback stays until the output since is fully protected too, and the job goes back if only that is lost.

**Test.** `WeakSaves.OutputThatIsLostIsComputedAgainThoughTheLastSaveIsSound`.

**Cost.** A running job that goes back for its output computes all its steps since the fallback again.
