# The tests of Slurm could kill another test's node

**Found by.** Reading, after a coordinator and its etcd had vanished without a word in one of ten runs of another test.

**How it showed.** So, and once more in CI before this fix, in a test that ran beside those of Slurm. That this was the cause is not proven.

**Cause.** At its end, a test killed the group of each script that it had started, even one that had ended minutes before.
A busy machine goes through all 32,768 process ids in less time.

**Fix.** It kills the groups of the processes that have its own variable in their environment.

**Test.** None: it is a fault of a test.

**Cost.** None.
