# On SIGTERM, the Slurm script could lose the steps since its last save

**Found by.** A model that tested the operator's tools, and ten runs of one test side by side.

**How it showed.** `scancel --full --signal=TERM` gave no pack. On overloaded nodes, a plain `scancel` packed the save before.

**Cause.** Each `srun` got the signal too, and killed its step. And the one `pause` gave up while the coordinators chose a leader.

**Fix.** Each `srun` has a session of its own. After a notice, `pause` is repeated.

**Test.** `tests/slurm/chain.py`, and `a_pause_that_gives_up_during_the_notices_election_is_repeated`.

**Cost.** None.
