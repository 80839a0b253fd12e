# A copy of a run of 0.2.0 kept the original's ports under `cluster up`

**Who found it.** A model that tested the fix for [a copied run](copied-run-answers-for-its-original.md).

**How it showed.** If `cluster up` was the first to start the copy, `pack` and `cancel` on the original still reached the copy.

**Cause.** The fix asked which command was starting the cluster, and not whether the cluster was a run's.

**Fix.** It looks for the run's record.

**Test.** `test_a_copy_of_an_earlier_releases_run_takes_new_ports`.

**Cost.** [The original moves too](upgraded-run-cuts-its-users-off.md), once.
