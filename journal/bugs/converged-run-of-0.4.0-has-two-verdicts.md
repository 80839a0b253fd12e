# A converged run of 0.4.0 has two verdicts

**Found by.** A model that tested starts and statistics.

**How it showed.** On a folder that 0.4.0 ended by `until_converged`, `run` prints "Converged." and takes no step, but writes
"Not converged" into `summary.json`.

**Cause.** `run` and `status` show the verdict that was stored with the save. The export judges anew, with today's wider
errors.

**Fix.** The export's verdict is the right one, and [the others now give it too](earlier-releases-verdict-is-shown.md).

**Test.** `test_a_stored_job_is_judged_anew_wherever_its_verdict_is_shown`.
