# A late `node remove` or `accept-loss` took effect

**Found by.** The model that fixed late requests, by reading the code.

**How it showed.** In the leader's simulation, a refused removal succeeded when it arrived again after the worker had
gone. An `accept-loss` that had only ended the wait for the workers arrived again after they had shown newer records,
and gave those up.

**Cause.** Neither request was known by its key.

**Fix.** The ledger keeps their marks. A repeat that would change something is refused. A repeated removal is never told
that it succeeded, since the ledger may be durable before the list of workers is.

**Test.** The last two tests in `tests/unit/leader/late_tries_test.cpp`.

**Cost.** Each of these requests takes a commit, even if it changes nothing. Restoring a backup forgets later marks.
