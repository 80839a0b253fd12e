# A safe fallback whose machines were off gave way to a weak one

**Found by.** A model that tested the core from outside, on real clusters.

**How it showed.** Four of six workers were off. A save on the other two replaced the fully protected fallback when the
next save was weaker still. Those two disks were lost, and the job with them.

**Cause.** There was one place for a fallback, and the two candidates were weighed on the workers that were up.

**Fix.** A job keeps both, under [the one rule for fallbacks](../fallback-rule.md).

**Test.** `OutputSchedules`, whose oracle forbids letting go of the safest way to a save.

**Cost.** The disk for a further save.
