# A plume that 0.4.0 began had wrong scalar fluxes

**Found by.** A model that tested the operator's tools. 0.4.0 gives the same figures.

**How it showed.** `averages_1.h5` withheld a fed scalar's variance, but gave fluxes that were out by up to 366% of their peak.
That was so even if the job was upgraded before its first sample.

**Cause.** Without the sums of the scalar's level, the fluxes [count the rise of the whole box](plume-variance-counts-the-rise-of-the-whole-box.md)
as the variance does. And only a new job got those sums.

**Fix.** A job that has no sample yet gains them when it goes on, and the tones of a pulsation with them. Otherwise the fluxes are withheld
with the variance, also under pairs that ramp the scalar. They cannot be mended afterwards: that needs the sum of velocity times level
within each slot, which was never taken.

**Left.** In such earlier sums, the means by phase of a rising scalar are of each phase's own times, so they differ by its rise in one period.

**Test.** `EarlierSums.OfARisingScalarKeepTheirMeanAndGiveNoVarianceOrFlux` and `EarlierSums.ThatAreStillEmptyGiveAllThatANewJobDoes`.

**Cost.** The flux in y is withheld too, though it was out by only 2%.
