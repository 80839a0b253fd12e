# `export` deleted a table with an added column

**Found by.** A model that tested the researcher's tools.

**How it showed.** An export of a span without wall units removed `statistics_wall_units.csv`, with the user's column.

**Cause.** Additions were found by comparing a file with its successor. A table that had none was just removed. `breaks.csv` was never compared.

**Fix.** Such a table is moved to `earlier`, and `breaks.csv` is treated as the others are.

**Test.** `test_a_table_that_a_later_span_lacks_is_kept`.

**Cost.** An unedited table is kept too.
