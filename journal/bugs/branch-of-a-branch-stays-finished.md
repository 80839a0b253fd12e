# A branch of a branch stayed finished, though its save and all its starts were lost

**Found by.** A model, by reading.

**Cause.** A finished job pauses only if there is a way out to name, and the search for one looked at its parent alone.

**Fix.** It goes on through the ancestors.

**Test.** `AFinishedBranchOfABranchWhoseStartsAreLostPausesAndNamesWhatIsKept` in `tests/unit/leader/branches_test.cpp`.
