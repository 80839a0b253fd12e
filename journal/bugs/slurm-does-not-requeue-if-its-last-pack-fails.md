# The Slurm script ended its chain when the last pack failed

**Found by.** A model that tested the clients and the numbers that they give, from outside.

**How it showed.** With two coordinators lost, it exited 1 at the time limit, beside a sound earlier pack.

**Cause.** The last pack ran under `set -e`, ahead of the requeue.

**Fix.** It requeues if it has packed in this allocation, or if machines have been lost. Otherwise the next allocation
would fail alike, so it still stops.

**Test.** `test_it_requeues_although_its_last_pack_fails` in `tests/system/test_slurm.py`. It fails on 78634f5.

**Cost.** None. It was tried with stand-ins for Slurm's commands only.
