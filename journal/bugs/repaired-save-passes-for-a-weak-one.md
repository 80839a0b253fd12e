# A save that had just been repaired could pass for a weak one

**Found by.** A model that read the code.

**How it showed.** Only in a unit test. A commit let a fallback go for a repaired save, whose recorded protection was still the
old one.

**Cause.** That figure was noted once a second.

**Fix.** A save inherits what was asked of it, in the decision that lets the fallback go.

**Test.** `Fallbacks.ASaveThatLetsAnEarlierOneGoIsAtOnceKnownToHaveBeenAsSafe`.

**Cost.** None.
