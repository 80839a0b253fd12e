# The manual did not say how `vp` and `flux_z` are formed

**Found by.** A model that checked the statistics against its own NumPy.

**How it showed.** `moments/vp` differed from a value made at the faces by up to 0.28 of the rms product on coarse grids, and one
flow's `flux_z` by 4%. Those cases were not kept, so I made my own.

**Cause.** Both are matters of definition.

- `vp` is formed at the centres. A value made at the faces differs by 0.097, 0.039, 0.015 and 0.004 of the rms product on 8, 16, 32
  and 64 cells in y. It also has p at the velocity's time. Against the exported p, which lags, it is out by 5.3%, 2.8% and 1.4% of its
  peak as dt halves from 0.08. Against the mean of that p and the next step's, it is out by 0.56%, 0.14% and 0.03%.
- `flux_x` and `flux_z` are about each instant's plane means, where the manual implied the time mean. Over 40 samples of a start, a
  `flux_z` about the time mean differs by 10% in a plain channel, and by more than its own size with rotation or oscillating
  walls. About the plane means, NumPy agrees to 1e-11. So does a single sample's in eight kinds of flow, on one pencil and on four,
  and to 1e-7 in mixed precision.

**Fix.** `docs/statistics.md` gives each covariance's place, its means and the time of its p. No number has changed.

**Test.** `test_a_scalars_fluxes_leave_out_a_mean_flow_that_swings` in `tests/system/test_flow_statistics.py`, and
`test_every_moment_is_that_of_the_field`. They hold the definitions, and passed before too.

**Cost.** None.
