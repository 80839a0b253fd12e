# An archive's table of probes did not mark a break

**Found by.** A model that checked a record of clients' requests under faults.

**How it showed.** After `resume --new-realisation`, `archive` left a `probes.csv` that joined two flows, with no `breaks.csv`.

**Cause.** Only an export's overview wrote that file.

**Fix.** Whatever writes planes and probes writes it too.

**Test.** `test_steps_that_cannot_be_recomputed_pause_the_job_until_its_user_allows_a_break` in `tests/system/test_shown_steps.py`.
It fails on 78634f5.

**Cost.** None.
