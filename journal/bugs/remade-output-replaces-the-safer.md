# Output that was made again could replace safer output whose holders were off

**Found by.** Models that read the fallback's code. It was first shown by the test below.

**How it showed.** A job computed lost steps again on one worker. As it caught up, it deleted the old snapshots and
records, which had two copies on workers that were only off. When that worker and the fallback were lost, nothing was
left.

**Cause.** `is_outdone` ranked snapshots by the workers that were up, and the old records were let go without any
comparison.

**Fix.** [The one rule for fallbacks](../fallback-rule.md).

**Test.** `WeakSaves.OutputThatWasMadeAgainAsWeaklyDoesNotCostTheOld`, and `OutputSchedules`.

**Cost.** Both sets take disk until one is fully protected.
