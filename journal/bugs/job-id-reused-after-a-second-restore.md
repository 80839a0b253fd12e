# One backup, restored twice, gave the same id twice

**Found by.** A model that tested the first fixes of the coordinators' store from outside.

**How it showed.** With a worker dead, `accept-loss` only ended the wait, and the next job was 100001. After a second
restore it was 100001 again.

**Cause.** Ending the wait begins no era, and the era chose the block of ids.

**Fix.** The mark that workers remember also holds the next id.

**Test.** `NorIsOneThatWasGivenAfterTheWaitForAWorkerWasEnded` in `tests/unit/leader/losses_test.cpp`.

**Cost.** None.
