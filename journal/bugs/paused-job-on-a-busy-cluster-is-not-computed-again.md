# A paused job that went back on a busy cluster was never computed again

**Found by.** A second model that read the rewritten fallback, and tried to break it on real clusters.

**How it showed.** It was paused with its lost steps unsaved, and stayed so once the cluster was idle. If it went forward
again, its reason still called those steps unsaved.

**Cause.** A job that is to pause gave up at once if no workers were free, whatever its steps were.

**Fix.** It goes on waiting if those steps had been shown as saved. Going forward renews the reason.

**Test.** `APausedJobOutwaitsABusyClusterAndItsReasonStaysTrue` in `tests/unit/leader/weak_saves_test.cpp`.

**Cost.** Such a job is shown as recovering until it has workers.
