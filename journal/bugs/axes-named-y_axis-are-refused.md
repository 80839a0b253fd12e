# Axes named y_axis were refused

**Found by.** A model that tested the fixes to statistics and start fields from outside.

**How it showed.** Sound start files with the dimensions `x_axis`, `axis_0` or `cross_stream` were refused. No release
had this.

**Cause.** The wider rule for names took the word "axis" for x between a prefix and a suffix, and "cross_stream" for
streamwise.

**Fix.** Neither word tells a direction.

**Test.** `test_axes_are_known_by_a_word_of_their_names` and `test_words_that_fit_several_axes_leave_the_usual_order` in
`tests/system/test_foreign_starts.py`.

**Cost.** None.
