# A CaNS field whose walls slid at another speed lost a false frame

**Found by.** A model that was reading the rule for frames.

**How it showed.** A plain channel's field, as the start of a case with walls at -1 and 1, had 1 taken off its u. A
coarse field with its wind along z was refused as being in a moving frame.

**Cause.** Only the lower wall was compared with the case's, and without `initial.scale`. The gap was measured
against u at mid-height, however small a part of the flow that was.

**Fix.** If the case's walls slide past each other, the mean of both is compared, after that scale. The gap is measured
against the whole speed. Under rotation it must be three times that by which w misses the wall, since an Ekman layer on
coarse cells overshoots.

**Test.** `test_walls_that_slid_at_another_speed_are_no_frame` and `test_a_wind_along_z_shows_no_frame_along_x`
in `tests/system/test_cans_starts.py`.

**Cost.** None.
