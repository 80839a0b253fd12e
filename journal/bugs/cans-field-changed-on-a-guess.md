# A sound CaNS field was shifted or mirrored on a guess

**Found by.** A model that started random tiny cases from their own fields, written in CaNS's format.

**How it showed.** Of 197 cases, eight lost a false frame, of up to 0.05 in u, and four were mirrored. Each had a warning.

**Cause.** A frame was measured against the mean flow at mid-height, which is nearly at rest under plumes or oscillating
walls. A tenth of that counted as sure, however badly the cells resolved the wall. And a young flow, or one on coarse
cells, really may veer against the rotation.

**Fix.** A frame is measured against the case's speed too, and must be three times the doubt. That takes in both walls,
and under rotation how well w is resolved. The run's `input.nml` holds on fine cells too, unless the profile clearly
contradicts it. Only a file `z_axis.txt` mirrors a field. Without it, [a field with a hand is refused](cans-mirror-image-over-moving-walls.md).

**Test.** `test_a_thin_layer_at_a_wall_is_no_frame`, `test_a_young_cans_field_is_not_mirrored_on_a_guess` and
`test_the_input_of_a_cans_run_gives_a_frame_too_slow_to_show` in `tests/system/test_cans_starts.py`.

**Cost.** A sound field that veers against the rotation needs that file. Without `input.nml`, a frame is still inferred
from the profile, by thresholds.

**Considered and dropped.** The balance of momentum at a wall shows the hand under a wind, but not under a pressure
gradient or over oscillating walls.
