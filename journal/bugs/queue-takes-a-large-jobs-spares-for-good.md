# A busy queue took a large job's spares for good

**Found by.** A model, in the leader's simulation.

**How it showed.** After ten minutes, each crash changed the job's layout, or paused it if that was pinned.

**Cause.** The jobs that took the spares had not gone past the large one, so they never made way for it.

**Fix.** Spares are [lent](../lending-spares.md).

**Test.** `tests/unit/leader/lending_test.cpp`.
