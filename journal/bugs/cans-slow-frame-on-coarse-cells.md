# A slow frame of a CaNS run does not show on coarse cells

**Found by.** The model that fixed [false frames](cans-coarse-field-loses-a-false-frame.md).

**How it showed.** At Re_tau 395 on 48 even cells, a field in a frame that moved at 1.5 u_tau started that much too slow.

**Cause.** The restart files hold no wall velocity. Any field less a constant is also a valid state between walls at
rest, and a coarse or wall-modelled profile does not lead to the wall. So two runs in different frames can write the same
bytes, and no rule on those bytes is right for both.

**Fix.** On coarse cells the frame comes from the run's `input.nml`, which CaNS has in the folder above its data. That
also serves the fast frames that were refused.

**Later.** Without that file, 0.3.0 took the field to be in the case's frame, with a warning. It is now refused until
`initial.wall_velocity` gives the frame, which may be 0. [Facts before guesses](../start-facts.md) has the reasons.

**Test.** `test_the_input_of_a_cans_run_gives_the_frame_of_coarse_cells` and
`test_a_cans_frame_must_be_stated_unless_fine_cells_settle_it` in `tests/system/test_cans_starts.py`.

**Cost.** A coarse field between walls at rest needs one more line, unless it has its `input.nml` or the case a flow rate.

**Considered and dropped.** The law of the wall would give the first cell's velocity, but only for a parent with the
case's friction, in balance and without a wall model. Coarse runs miss it by more than such a frame.
