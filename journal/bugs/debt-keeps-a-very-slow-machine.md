# A job's debt keeps a very slow machine, and its borrowers are stopped meanwhile

**Found by.** [The main job on 476 machines](../main-job.md).

**How it showed.** Just after a move that paused for 6.3 s, a machine ran at a fifth of its speed. It was replaced after 75 s. A small job was stopped 44 s before that, to enlarge the reserve.

**Cause.** A move had to have lost four times the debt before it was due, however much it would gain. And the reserve grew by one for every member that was named as slow, though most recover.

**Fix.** A move must still promise to earn that surcharge within three minutes, so the bound on a job's pauses holds. But the part that must first be lost falls with the move's gain,
to none if it halves the step. With that run's figures the price is then 14 s, where it was about 35. Slow members share the quarter of the spares that is in reserve anyway.

**Test.** `Rule.WhatIsOwedDelaysNoMoveThatHalvesTheStep` and `Lending.NoBorrowerStopsForASlowMemberThatTheReserveCouldReplace`.

**Cost.** A move for speed can use up the reserve. A loss just then waits up to 10 s for a borrower to save.
