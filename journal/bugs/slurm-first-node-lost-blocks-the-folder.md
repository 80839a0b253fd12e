# A Slurm job that had lost its first node kept its folder

**Found by.** A model that tested the clients and connectors from outside, under Slurm 22.05.

**How it showed.** Under `--no-kill` the job stayed RUNNING on its other nodes, with no script. The new submission that the
manual asks for was refused, as the folder was in use.

**Cause.** Any running job with a mark counted as using the folder.

**Fix.** One whose script's node is no longer among its nodes does not. The list of steps could not tell, for Slurm goes on
listing the script's. The old job still idles until it is cancelled, which the script and the manual say.

**Test.** `test_a_job_that_has_lost_its_first_node_does_not_keep_the_folder` in `tests/system/test_slurm.py`.

**Cost.** None.
