# A clock that was set back reversed the queue

**Found by.** A model that tested the operator's tools.

**How it showed.** Each new job went ahead of the same user's jobs that were already waiting.

**Cause.** A job's wait was a difference of wall-clock dates. So was a caller's silence in `archived.cpp`.

**Fix.** Both use steady dates. `submitted` identifies folders and packs, so it stays, and the clock's lag is stored beside it.

**Test.** `Clock.PuttingItBackKeepsTheOrderOfTheQueue`.

**Cost.** A job's spec has one more member, which is 0 in earlier records.
