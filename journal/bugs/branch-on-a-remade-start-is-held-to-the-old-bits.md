# A branch whose start was made again on trial was held to the old bits

**Found by.** A second model that read the rewritten fallback, and tried to break it on real clusters.

**How it showed.** It paused at its first step, blaming a machine's memory, and could go on only by giving up all its steps.

**Cause.** The start was replaced, but its steps still counted as repeatable bit for bit.

**Fix.** The job's record says that it has another start. Steps from there are then repeated on trial.

**Test.** `ABranchFollowsAParentThatCameBackOnTrial` in `tests/unit/leader/weak_saves_test.cpp`.

**Cost.** None.
