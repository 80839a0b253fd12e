# An earlier release's verdict was shown

**Found by.** A model that tested the last release's jobs with the new build.

**How it showed.** For a job that 0.4.0 had ended by `until_converged`, `run` and `status` said "Converged.", and a new export did not.

**Cause.** The status repeated what the solver had stored with the save. The export and the plots judged the sums again.

**Fix.** A verdict names its `rules`, and the leader shows only those of its own. Otherwise `status` and the page take the verdict that
the plots have read from the save, local averages included. `run` prints that of its export.

**Test.** `test_a_stored_job_is_judged_anew_wherever_its_verdict_is_shown`.

**Cost.** The first `status` of such a job reads its statistics from the workers. If it cannot, it says that the save is not judged.

**Not chosen.** Judging within the leader's answer would make every client that polls a job wait for the workers.
