# Mixed layouts of a rotating channel part by more than 1e-4

**Found by.** A model that tested the fixes of the step from outside.

**How it showed.** With a rotation about z near 1, on a coarse grid, a resized job was 2e-4 from its twin after 100
steps. Of 29 random branches, 12 were over 1e-4, up to 4.5e-4. 78634f5 had 2e-2 on a like case.

**Cause.** It is the open part of [mixed-layouts-choose-different-steps](mixed-layouts-choose-different-steps.md): the
energy's error sets the step, and its round-off moves dt by 1e-4 or more.

**Fix.** **Still open.** The finder's four cases now give at most 9.3e-5, but nothing has removed the cause, and I did
not run the 29 branches again. [stable-step.md](../stable-step.md#layouts-in-float) says what I tried.

**Test.** `test_mixed_layouts_agree_through_a_transition_on_a_coarse_grid` shows the same cause, as an expected failure.

**Cost.** None.
