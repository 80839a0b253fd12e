# Nothing started under `ulimit -v` of 10 GB

**Found by.** A model that tried a batch system's limits.

**How it showed.** `run` said that etcd keeps stopping, and its log had a panic. A worker offered the whole machine's memory.

**Cause.** With no quota, etcd maps 10 GiB for its database. Its size was 11.8 GB with an empty one.

**Fix.** Under any such limit, `-v` or `-d`, etcd is given [a quota whose map fits](../etcd-under-a-limit.md).
Under 2 GB the command refuses at once; left to
etcd, 1 GB took 107 s to fail. That quick refusal showed another fault: a coordinator that ended before the workers were launched
was reaped unseen, and `run` waited 180 s for it, in 4 tries of 6 on a busy machine. A process that is gone now counts as ended.

millrace's own processes then use one heap, since the C library reserves 64 MB for each thread's. A solver still maps much that it
never touches: for a pencil planned at 422 MB, 790 MB on 3 threads and 3,150 MB on 32, which is 80 MB a thread. So a worker
offers each solver the limit less 128 MiB a thread. That is a separate figure from the machine's memory, which workers on one
host share; capping that one would have refused jobs whose solvers each fit.

**Test.** `tests/system/test_address_space.py`.

**Cost.** None without a limit. The allowance is an estimate, and a solver that still cannot map an array names the limit.
