# The Slurm script ended if its log was on a full disk

**Found by.** A model that tested 0.4.0 left the lead. Another reproduced it with the log on `/dev/full`.

**How it showed.** The allocation started no job, and did not requeue.

**Cause.** The script's own messages were allowed to fail, but `cluster init` failed to print its advice on starting nodes.

**Fix.** That advice is dropped, since the script starts them. A testing model then found that the last export failed likewise, after it
had written everything, so a finished case ended with status 1. The script now says itself where the results are.

**Test.** `test_a_log_on_a_full_disk_does_not_cost_the_requeue`.

**Cost.** None.
