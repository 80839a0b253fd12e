# `resume --new-realisation` deleted the safe save

**Found by.** A model that tested the core from outside, on real clusters.

**How it showed.** The last save had protection 0, the fallback went with the break, and one more disk lost the whole
job.

**Cause.** `make_break` dropped the fallback, because it did not lead to the rows after the break.

**Fix.** It stays. A replay stops at the save before the break, and crosses the break as the job first did.

**Test.** `WeakSaves.ABreakCostsNoFallbackAndAReplayOverItRecordsEachStepOnce`.

**Cost.** None.
