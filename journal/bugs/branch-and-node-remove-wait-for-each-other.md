# A branch and `node remove` waited for each other

**Found by.** A second model that read the rewritten fallback, and tried to break it on real clusters. An earlier fix had caused it.

**How it showed.** The branch waited for its lost machines to be removed. Their removal waited for its data.

**Cause.** Its start did not count as a fallback while it was unreadable, although its parent could make it again.

**Fix.** It counts then. The branch also takes the new start on `resume --new-realisation`.

**Test.** `ABranchFollowsAParentThatCameBackOnTrial` in `tests/unit/leader/weak_saves_test.cpp`.

**Cost.** None.
