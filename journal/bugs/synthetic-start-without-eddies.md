# A synthetic start on a coarse grid had no disturbance

**Found by.** A model that tested the solver's answers from outside.

**How it showed.** With dz above 0.27 the run stayed exactly laminar.

**Cause.** No family of eddies fitted the grid, and nothing asked. Cells that were too long or too tall did the same.

**Fix.** Such a grid starts as `"turbulent"` does, with its rolls and its seed.

**Test.** `DisturbsAGridThatIsTooCoarseForItsEddies` in `tests/unit/stepping/step_rule_test.cpp`.

**Cost.** None.
