# Two restored coordinators wait for more workers than there are

**Found by.** A model that tested moves and restores of coordinators.

**How it showed.** With the third coordinator frozen, two that were restored said "start the workers", though all were running.

**Cause.** Copies wait for as many workers as `disk.json` says that there were. That number came from an estimate, which counts links and
relayed reports in a period. A worker that restarted counted twice, and a backup kept that.

**Fix.** The leader's greeting gives the number of workers that its records list as up, and the disks store that.

**Test.** `test_a_worker_that_restarts_counts_once_among_those_that_a_backup_awaits`.

**Cost and limit.** One more field in a greeting. While an earlier release leads, the stored number stays as it was. A backup that
already has too high a number needs the third coordinator, or `sole-survivor`.
