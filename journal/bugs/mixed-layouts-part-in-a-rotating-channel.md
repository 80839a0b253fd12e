# Mixed layouts of a rotating channel part by more than 1e-4

**Found by.** A model that tested the fixes of the step from outside.

**How it showed.** With a rotation about z near 1, on a coarse grid, a resized job was 2e-4 from its twin after 100
steps. Of 29 random branches, 12 were over 1e-4, up to 4.5e-4. 78634f5 had 2e-2 on a like case.

**Cause.** The energy's residual set the step. It is a small difference of sums, and a float's rounding moved it by up
to a hundredth, and so dt by 1e-4. Step 100 was then at another time.

**Fix.** The energy's error is estimated from two sums of squares, the bends of the velocity and of the pressure. Layouts
now differ in dt by 1e-7, and the worst of 29 such cases parts by 3e-6. My first guess was the rounding of the sums, but
summing in double gained little. [stable-step.md](../stable-step.md#layouts-in-float) has the trials.

**Test.** `LayoutsAgreeInAFastRotatingChannel` in `tests/unit/stepping/rounding_test.cpp`, and
`test_mixed_layouts_agree_through_a_transition_on_a_coarse_grid`.

**Cost.** One more pass over each plane, in the cache. The step is up to a third shorter in transition, over a canopy and
on grids that are far too coarse. Resolved channels keep theirs.
