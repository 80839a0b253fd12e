# `compare` forgot a heading after 300 remarks

**Found by.** A model that tested the fixes. It was in no release.

**How it showed.** It refused a table that 0.4.0 reads.

**Cause.** Each remark that mentioned y+ was a candidate, and only the latest 256 stay.

**Fix.** A candidate replaces any that fits the same rows, which could never have been chosen.

**Test.** `a_heading_outlasts_many_remarks_that_mention_y_plus`.

**Cost.** None.
