# A fixed step spoilt averages by phase

**Found by.** A model that tested the changing drives, averages and turbines before their release.

**How it showed.** With 100 steps in a period, 6 of 16 phases were NaN, and 8 more were off by up to 12% of the swing.

**Cause.** Every tenth step met ten phases. Those are evenly spread, so nothing steered the samples. A phase whose samples all lay
off its middle was given their mean.

**Fix.** With an average by phase, the golden ratio picks each sample's step, and steering lasts only while the samples lean.
A mean that cannot be had at its phase is NaN.

**Test.** `CoverEveryPhaseThoughTheStepDividesThePeriod` and `GiveNoMeanOfAnotherPhase`.
