# A branch stayed lost if its parent went on and came back on trial

**Found by.** A third model that tried to break the rewritten fallback on real clusters.

**How it showed.** A branch began from a weak save, and its parent was extended. More workers were lost than those saves
survive. The parent came back on trial, but the branch never did, though `node remove` had counted on that.

**Cause.** An exact replay stopped to save at each lost start of another job. A trial did not, and what was accepted on
trial is not made again.

**Fix.** A trial that has passed is repeated if it went past such a start, as it already was for snapshots, and then stops
there. Stopping there the first time would be cheaper, but that save would end the chance of an exact replay before
anything was known of the later rows.

**Test.** `BranchOfAnExtendedParent.ComesBackWithItOnTrial`, and the seeded `TrialSchedules`.

**Cost.** The steps from each lost start to the trial's end are computed once more.
