# Planes and probes were recorded twice after a replay from the save before a break

**Found by.** A model that tested the core from outside, on real clusters.

**How it showed.** `export` succeeded with 400 records for 300 steps.

**Cause.** Any break after the fallback was taken to mean that the lost steps had been given up, so the old records
stayed beside the new.

**Fix.** Records count if they were saved on the way to the last save. Only the making of a break adopts older ones.

**Test.** `WeakSaves.ABreakCostsNoFallbackAndAReplayOverItRecordsEachStepOnce`.

**Cost.** None.
