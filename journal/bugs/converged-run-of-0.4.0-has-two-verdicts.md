# A converged run of 0.4.0 has two verdicts

**Found by.** A model that tested starts and statistics.

**How it showed.** On a folder that 0.4.0 ended by `until_converged`, `run` prints "Converged." and takes no step, but writes
"Not converged" into `summary.json`.

**Cause.** `run` and `status` show the verdict that was stored with the save. The export judges anew, with today's wider
errors.

**Fix.** Open. The export's verdict is the right one.

**Test.** None yet: it needs a stored run of 0.4.0 that ended just under its limit.
