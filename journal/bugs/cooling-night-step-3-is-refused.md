# The cooling night's third step was refused

**Found by.** A model that tested the Python package, the reports and the manual from outside.

**How it showed.** The last section of `docs/stable-layer.md` exited with status 2 as written.

**Cause.** Its case has a `statistics.start_time`, which lies after the end that step 3 sets. That time is the length of
the first job's transient, and means nothing to a job that starts from its result.

**Fix.** Step 3 sets `statistics.start_time` too. And the command as it was published works: if `--set` gives a case both
a stored start and an end before its statistics begin, they begin at 0, with a warning. A case that is written so, or is
only cut short, is still refused.

**Test.** `test_the_worked_page_runs_on_a_small_grid` in `tests/system/test_inflow.py`, which takes its commands from the
page, with and without that key. `test_statistics_that_are_meant_for_the_job_must_still_begin_before_its_end`.

**Cost.** To carry such a run on past the case's own `start_time`, the command needs `--set statistics.start_time=0`.

**Wrong guess.** At first only the page was mended, since the refusal seemed right for every command.
