# Convection under a weak shear had error bars

**Found by.** The model that surveyed the error bars against seeds.

**How it showed.** At a Rayleigh number of 250,000, two errors covered `uu` in 41% of 21 runs, of which 19 were "Converged." Its
rolls turned now and then, and most runs never saw that. At 28,000, they covered the Nusselt number in none of 12 seeds.

**Cause.** Errors were withheld only if the case had no drive at all.

**Fix.** They are withheld if the flow convects and its mean `vv` is over three times the wall stress. That ratio was 5.7 in the
first flow. With more shear, at 2.1 and 1.4, the rolls stayed in line and the errors held. No run can give the spread between
patterns that it never takes.

**Test.** `Convergence.ErrorsAreWithheldUnlessAShearCanLineUpTheRollsOfConvection`.

**Cost.** Such flows lose the errors that would have been honest too.
