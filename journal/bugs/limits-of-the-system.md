# Limits on threads, stacks and files killed nodes without a word

**Found by.** A model that ran millrace under the limits of login nodes and of Grid Engine.

| Limit | What happened | Cause | Fix |
| --- | --- | --- | --- |
| `ulimit -u` | The solver died of signal 6, eight times | The pool threw while its threads were joinable | It takes a quarter of the limit at most. If a thread is still refused, it joins the others and names the limit |
| `ulimit -f` | Signal 25 at each save | SIGXFSZ was not ignored | The write fails with "File too large", which `status` shows |
| `ulimit -s` of 8 GB, with `-v` the same | No node started | Each thread got a stack of that size, etcd's too | Stacks are 8 MiB, and children inherit that as their limit |

I first let the pool take threads until one was refused, and then keep half. That passed once and failed once: while it held them all, the `run` command
of the same user could not start a thread. So the limit must never be reached, and the pool asks beforehand.

The same trial found that a host with only an IPv6 address was told to check its network, that Slurm's `NodeAddr` was ignored, and that the
manual's batch script did not ask for the nodes' memory. The messages now name IPv4, and the script uses `NodeAddr` and `--mem=0`.

**Test.** `tests/system/test_system_limits.py`, and `test_nodes_are_reached_at_the_addresses_that_slurm_has_for_them`.

**Cost.** None.
