# A CaNS field's frame stayed in over a canopy, and doubtful frames passed in silence

**Found by.** A model that tested start files from outside, with random scans of true frames.

**How it showed.** An open channel with a canopy, in the frame of its bulk velocity, began with u = -4.9 beside the wall
and no warning. Under rotation, frames of 2% to 22% stayed in, also with no warning.

**Cause.** A frame was dropped as too fast if it was three times the speed at the middle cell, which in a stretched open
channel lies in the canopy. A frame under three times the continuation's possible miss was dropped without a word.

**Fix.** Too fast is judged against the whole profile. Without `input.nml` or a flow rate, there is a warning
wherever a frame of over 2% may be hidden. Such a frame still stays in. Two refusals were tried and dropped: from twice
the possible miss, it let the 22% through; from once, it refused 4 of 158 sound rotating fields.

**Test.** `test_a_cans_frame_over_a_canopy_is_taken_out` and `test_a_doubtful_cans_frame_does_not_pass_in_silence` in
`tests/system/test_foreign_starts.py`. `test_a_cans_frame_under_a_coarse_ekman_layer_is_taken_out` is expected to fail.

**Cost.** More coarse fields that have no frame get the warning. A fast frame may take one more reading of u and w.
