# A replay that stayed queued kept the intact last save out of reach

**Found by.** A model that read the rewritten fallback, and tried to break it on real clusters.

**How it showed.** A job went back for lost probes, and stayed queued for room. `export --no-fields` waited for ever.

**Cause.** Only a job that was paused counted as held up.

**Fix.** So does one that has not started for 20 s, whatever its state.

**Test.** `WeakSaves.AReplayThatGetsNoWorkersLeavesTheLastSaveWithinReach`.

**Cost.** Lost output is made again only if workers are free at one of its tries, 10 minutes apart.
