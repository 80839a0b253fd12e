# A short branch could not be extended past its file's start time by the same command

**Found by.** A model that tested [an earlier fix](cooling-night-step-3-is-refused.md) from outside.

**How it showed.** A second `run` with a later end is refused, since `statistics.start_time` differs. Nothing is lost.

**Cause.** That time is moved to 0 only while the end lies before it, and may not change afterwards.

**Fix.** A second `run` with such a command keeps the 0 that the first began with. A start time that is given as a whole
table is kept too.

**Test.** `test_a_short_branch_is_extended_past_its_files_start_time` in `tests/system/test_foreign_starts.py`.

**Cost.** None.
