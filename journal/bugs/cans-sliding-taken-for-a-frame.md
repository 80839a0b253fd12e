# A CaNS field whose walls slid at another speed lost a false frame

**Found by.** A model that was reading the rule for frames.

**How it showed.** A plain channel's field, as the start of a case with walls at -1 and 1, had 1 taken off its u.

**Cause.** Only the lower wall was compared with the case's, and without `initial.scale`.

**Fix.** If the case's walls slide past each other, the mean of both is compared, after that scale.

**Test.** `test_walls_that_slid_at_another_speed_are_no_frame` in `tests/system/test_foreign_starts.py`.

**Cost.** None.
