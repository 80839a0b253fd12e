# A part that began again took a later save than its fellow

**Who found it.** A model that tested the fix for [a lapsed hold](export-cut-off-for-a-minute-exits-2.md). That fix caused it.

**How it showed.** Two parts of an export lost the coordinator for 80 s. One had finished with the old save, but could not report it.
The other began again with a new save. Both exited 0, and `check` rejected the field.

**Cause.** I had trusted the leader to refuse a late part, but it never heard that the other was done.

**Fix.** Only a whole transfer begins again. A part exits 1 and keeps its note of the failed try.

**Test.** `test_a_part_whose_hold_has_lapsed_takes_no_later_save`. Its relay gives the 404, since a real lapse takes a minute.

**Cost.** The parts must be run again.
