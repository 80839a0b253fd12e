# A faint scalar let round-off set the step

**Found by.** A scan of 2,000 random cases of every flow on two layouts, by the model that had just taken round-off out
of the energy's error.

**How it showed.** Three cases were past the tolerance after 100 steps: by 6.5e-4 and 1.1e-4 in mixed precision, and by
8.8e-10 in double. With equal steps they agreed.

**Cause.** The scalar's limit takes its worst plane, and that was often one whose bend was only a thousand times its
rounding: a wall's cell at a high Prandtl number, or a scalar that had just begun to fluctuate. In double, a mean of 300
rounds by 6e-14, which showed since that limit had been made continuous. No release had that part.

**Fix.** A step may always change a plane's variance by 1e-7. A plane counts less while its variance is under ten times
what the velocity's fluctuations could stir up there in a step. In double the limit was rounded to six bits again. The worst
of the 2,000 is now 5.1e-5 in mixed precision, and under 1e-11 in double.

I first excused a part of that stirring instead. The limit on internal waves then became the noisy one, and one case
parted by 8e-3: it had no fluctuations of the velocity, and their speed, as measured, was the mean flow's rounding. That
speed now has a floor. A floor under the bend of 1e-7 to 1e-6 of the variance gained nothing more.

**Test.** `LayoutsAgreeWhereAFaintScalarSetsTheStep` in `tests/unit/stepping/rounding_test.cpp`.

**Cost.** None in accuracy that I could measure: the worst gradient is 0.8% out at Pr 7, and 0.2% at Pr 50. What is left
of the noise moves dt by up to 5e-4, at a high Prandtl number on planes of a few hundred cells. In double, two layouts could
[cross a threshold of the six bits apart](double-layouts-part-at-a-threshold.md), until that rounding was done away with.
