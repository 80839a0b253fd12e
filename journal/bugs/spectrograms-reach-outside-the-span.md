# Spectrograms held samples from outside the span

**Found by.** A model that tested the statistics from outside, against exact solutions.

**How it showed.** Asked for 410 to 460, they covered 448 to 511.

**Cause.** With no group of four windows inside the span, the span's last group was taken.

**Fix.** They are absent then, and their two time attributes are NaN.

**Test.** `SpectrogramsHoldNoSampleFromOutside` in `tests/unit/analysis/invariance_test.cpp`.

**Cost.** A span of under seven windows may have no spectrograms, correlations or densities.
