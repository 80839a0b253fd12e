# A slow frame of a CaNS run does not show on coarse cells (open)

**Found by.** The model that fixed [false frames](cans-coarse-field-loses-a-false-frame.md).

**How it showed.** At Re_tau 395 on 48 even cells, a field in a frame that moved at 1.5 u_tau started that much too slow.

**Cause.** The restart files hold no wall velocity. Any field less a constant is also a valid state between walls at
rest, and a coarse or wall-modelled profile does not lead to the wall. So two runs in different frames can write the same
bytes, and no rule on those bytes is right for both.

**Fix.** On coarse cells the frame comes from the run's `input.nml`, which CaNS has in the folder above its data. That
also serves the fast frames that were refused.

**Still open.** Without that file, the field is taken to be in the case's frame, with a warning that names the file.
Refusing it would refuse every coarse field between walls at rest, which is the ordinary input, and is
[the first bug](cans-coarse-field-loses-a-false-frame.md) again. The pressure is no help, for it is the same in every frame.
A profile that leads past its wall is not such input, and is now refused whenever its frame's speed is unsure.

**Test.** `test_the_input_of_a_cans_run_gives_the_frame_of_coarse_cells` in `tests/system/test_cans_starts.py`. One
case of `test_a_cans_frame_is_taken_out_only_if_the_profile_shows_it` is expected to fail.

**Cost.** None.

**Considered and dropped.** The law of the wall would give the first cell's velocity, but only for a parent with the
case's friction, in balance and without a wall model. Coarse runs miss it by more than such a frame.
