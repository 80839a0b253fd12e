# `retau180.toml` missed its limit on the mean velocity

**Found by.** The model that [validated the long step](../validation.md#the-long-step-at-the-limit).

**How it showed.** Two runs of two were just over 1.5%, with Re_tau 1.0% low.

**Cause.** Mostly the grid. The step makes 0.13 ± 0.05 of that 1.0, by the earlier ensembles. Going from 192 to 256 cells in x removes 0.48 of it, so
at least 0.35 is the spacing in x. An earlier run with half dx and dz left 0.28.

**Fix.** The case has 256 cells in x. A run in double has +1.0%, and one in mixed precision with seed 2 has +1.1%. Their friction has a standard error of
0.12 and 0.15%. Both were made with 0.4.0, before [the limit at the walls](step-too-long-at-the-wall.md), which hardly binds at this Reynolds number.
With that limit, 8c6f2072 has +1.1% in both precisions, and standard errors of 0.15 and 0.20%.

A mixed run's spectra had once missed their sum by 1.5e-9, against a limit of 1e-9. This one has 3e-10, mostly in uu and pp. That of 8c6f2072 has 6.4e-10. The cause was not found.

**Test.** `tools/compare_with_mkm.py`, on a run of 20 to 40 minutes. No quick test can show it.

**Cost.** The case takes 1.75 times as long.
