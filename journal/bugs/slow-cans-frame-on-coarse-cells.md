# A slow CaNS frame is not seen on coarse cells

**Found by.** A model that was fixing the guess of a CaNS field's frame.

**How it showed.** A field at Re_tau 395 on 48 even cells, in a frame of 1.5 friction velocities, starts that much too
slow, in silence.

**Cause.** CaNS's files do not record the frame. On coarse cells the mean profile stops short of the wall's velocity by
more than such a frame.

**Fix.** None yet. Refusing all coarse fields would refuse ordinary ones at rest.

**Test.** The last case of `test_a_cans_frame_is_taken_out_only_if_the_profile_shows_it` in
`tests/system/test_foreign_starts.py`. It is expected to fail.
