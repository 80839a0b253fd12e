# A branch stays lost if its parent went on and came back on trial (open)

**Found by.** A third model that tried to break the rewritten fallback on real clusters.

**How it showed.** A branch began from a weak save, and its parent was extended. More workers were lost than those saves
survive. The parent came back on trial, but the branch never did, though `node remove` had counted on that.

**Cause.** By reading: `end_of_replay` stops at other jobs' starts only when it is no trial, and what was accepted on trial
is not made again. `can_renew_start` does not know that.

**Fix.** None was tried.

**Test.** `WeakSaves.KnownIssueABranchStaysLostIfItsParentWentOnAndCameBackOnTrial` is expected to fail.
