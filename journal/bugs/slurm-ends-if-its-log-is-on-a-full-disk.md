# The Slurm script ended if its log was on a full disk

**Found by.** A model that tested 0.4.0 left the lead. Another reproduced it with the log on `/dev/full`.

**How it showed.** The allocation started no job, and did not requeue.

**Cause.** The script's own messages were allowed to fail, but `cluster init` failed to print its advice on starting nodes.

**Fix.** That advice is dropped, since the script starts them.

**Test.** `test_a_log_on_a_full_disk_does_not_cost_the_requeue`.

**Cost.** None.
