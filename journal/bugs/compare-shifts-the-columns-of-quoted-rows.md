# compare shifted the columns of quoted rows

**Found by** a model that tested the fixes of starts.

**How it showed.** With a last comma, u_mean was drawn as y+.

**Cause.** Any quoted first field of a row that was one too long was taken for R's row name.

**Fix.** Not if the row ends with an empty field, or quotes another number.

**Test.** `test_a_quoted_value_is_not_taken_for_the_name_of_its_row` in tests/system/test_doubtful_inputs.py.

**Cost.** R's own rows of those forms are refused, as in 0.4.0.
