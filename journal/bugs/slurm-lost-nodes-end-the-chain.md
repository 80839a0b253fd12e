# Lost nodes were taken for too short an allocation

**Found by.** A model that tested the clients and connectors from outside, under Slurm 22.05.

**How it showed.** Two nodes were lost before an allocation's first save. The script exited 1 and did not requeue.

**Cause.** No progress counted as too short an allocation, whatever had stopped the job.

**Fix.** It does only if every node is up, as when a pack fails.

**Test.** `test_it_requeues_if_nodes_are_lost_before_its_first_save` in `tests/system/test_slurm.py`.

**Cost.** None.
