# The Slurm script killed processes that were not its own

**Found by.** A model that looked for the cause of a test that failed once in CI. In
`test_spares_take_over_from_drained_workers...`, the lone coordinator stopped answering, with no line in its log.

**How it showed.** As an allocation ended, `millrace-slurm` sent SIGKILL to the id of every child that it had ever
started in the background and not waited for, such as the timer of each routine pack. On a busy node such an id may by
then be that of another of the user's processes, or of one of its threads. And if another process took the id of the
timer just as that ended, no routine pack was written for as long as that process lived.

**Cause.** In a pipeline, bash's `jobs -p` also lists jobs that have ended. `is_alive` was `kill -0`.

**Fix.** `jobs -pr`. `is_alive` requires that the process is a child of the shell. The tests' stand-in for `srun`, and
one test that killed the group of a script that it had reaped, are mended likewise.

**Test.** `test_it_kills_no_stranger_that_has_the_id_of_a_child_that_has_ended` in `tests/system/test_slurm.py`. With
the old `jobs -p` the stranger dies of SIGKILL. With the old `is_alive` too, no pack came.

**Cost.** None.

**Is it what CI met?** Likely, but not proved, since nothing recorded how the coordinator ended. `test_slurm.py` runs
just before `test_takeovers.py`, as root, and ids wrap at 32,768 there. The kernel's log of that run has no fault in a
coordinator, and an abort would have left a line. A failed test's report now says how each node ended
(`tests/system/node_ends.py`).

**Wrong guesses.** A crash from recent changes: the one fault in the kernel's log was minutes earlier, in a solver's
sweep. A clash of ports: each of pytest's processes has its own network.
