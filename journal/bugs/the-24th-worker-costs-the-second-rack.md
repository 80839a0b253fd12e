# The 24th worker costs the second rack

**Found by.** A model that tested the fixes for racks.

**How it showed.** With racks of 5, 4, 4, 4, 3 and 3, one more worker made a save that survived one rack replace one that survived two.

**Cause.** The wide code's protection is taken for the best that is possible.

**Fix.** None has been tried.

**Test.** `WideCode.KnownIssueTheTwentyFourth...`.
