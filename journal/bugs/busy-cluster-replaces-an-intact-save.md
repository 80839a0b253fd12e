# On a busy cluster, a replay ran on trial and replaced an intact save

**Found by.** A model that read the rewritten fallback, and tried to break it on real clusters.

**How it showed.** A finished job went back for one file while another job held most workers. It ran on one, passed, and
its exported results changed by 1e-14.

**Cause.** Going back was judged by all healthy workers, but the queue chose among the free ones, and fell back on a
trial as it does for unsaved steps.

**Fix.** A replay is not tried on other arithmetic while its own workers are only busy, nor, without its user's order,
while a later save may return.

**Test.** `WeakSaves.AReplayWaitsForBusyWorkersRatherThanGiveOtherBits`.

**Cost.** Such a job waits its turn for its own workers.
