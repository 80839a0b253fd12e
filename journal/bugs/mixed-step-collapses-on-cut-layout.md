# Rounding at a cut shortened the step sixteenfold

**Found by.** A model that tested the solver's answers from outside.

**How it showed.** A heated laminar channel with a travelling wave had a step 16 times shorter on two pencils than on
one.

**Cause.** The halos' rounding stirred a scalar that had no fluctuation. That counted as the step's error, since the
floor for round-off suited doubles.

**Fix.** A bend is always allowed if it is under 1e-4 of what the velocity's fluctuations could make of the mean
profile. The floor follows the fluctuations, so a wave of 1e-6 keeps its limit. It is added to the allowance and not
taken off the error, which keeps the rule smooth.

**Test.** `RoundingAtACutDoesNotShortenTheStep` in `tests/unit/stepping/rounding_test.cpp`.

**Cost.** None.
