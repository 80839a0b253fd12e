# A worker that was cut off kept its pencil, while its partners were blamed

**Found by.** A model that tested the queue and stuck jobs from outside.

**How it showed.** One of a job's two workers lost its links to the others. Each attempt kept it, and replaced its sound
partner. No step came in 600 s, beside eight spares.

**Cause.** Blame weighed one attempt's reports alone, and a tie always went to the lowest rank.

**Fix.** A job counts, until its next save, in how many failed attempts each machine was at one end of a broken link,
and that adds to its weight. The same decides among ranks that are equally far behind in a stall. Among spares, those
with fewer recent strikes are chosen first, so two bad ones are no longer tried in turn.

**Test.** `AWorkerThatIsCutOffIsLeftOutAfterTwoAttempts` and `SparesThatAreCutOffAreNotTriedInTurnBesideSoundOnes` in
`tests/unit/leader/blame_test.cpp`. The tie in a stall has no test of its own.

**Cost.** The first attempt may still blame the sound end, so such a cut takes two attempts, about 34 s. A new leader
counts afresh.
