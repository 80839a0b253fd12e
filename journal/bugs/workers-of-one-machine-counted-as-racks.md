# Workers of one machine counted as racks

**Found by.** A model that ran one worker for each memory domain of three machines.

**How it showed.** A save that "survives any 3 racks" was lost with one machine.

**Cause.** Placement knew only labels, and a worker without one was a rack of its own.

**Fix.** The leader derives each worker's failure domain from its machine and its label. See [failure-domains.md](../failure-domains.md).

**Test.** `tests/unit/leader/domains_test.cpp`.

**Cost.** One pass over the workers whenever their health changes.
