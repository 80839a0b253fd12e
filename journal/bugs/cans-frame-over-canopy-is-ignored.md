# A CaNS field's frame stayed in over a canopy, and doubtful frames passed in silence

**Found by.** A model that tested start files from outside, with random scans of true frames.

**How it showed.** An open channel with a canopy, in the frame of its bulk velocity, began with u = -4.9 beside the wall
and no warning. Under rotation, frames of 2% to 22% stayed in, also with no warning.

**Cause.** A frame was dropped as too fast if it was three times the speed at the middle cell, which in a stretched open
channel lies in the canopy. A frame under three times the continuation's possible miss was dropped without a word.

**Fix.** Too fast is judged against the whole profile. At first a frame that might be hidden only got a warning, since a
refusal met 4 of 158 sound rotating fields. But those cannot be told from the wrong ones, and two lines of `input.nml`
settle it. So without that file or a flow rate, a folder is refused if it veers and may hide a frame of over 2%, or leads
past its wall by an unsure amount.

**Test.** `test_a_cans_frame_over_a_canopy_is_taken_out`, `test_a_cans_frame_under_a_coarse_ekman_layer_must_be_stated` and
`test_a_cans_frame_must_be_stated_unless_fine_cells_settle_it` in `tests/system/test_cans_starts.py`.

**Cost.** A coarse Ekman layer needs `input.nml` even if it has no frame. A fast frame may take one more reading of u and w.
