# A large job kept spares that could not run it

**Found by.** A model, with workers of unequal memory in the simulation.

**Cause.** Any healthy idle worker of the right arithmetic counted as a spare. Small workers filled the count, so those that could have
taken a rank went to other jobs with no duty to give them back. After two crashes a job of 100 workers ran on 98, or waited if its layout was pinned.

**Fix.** A spare of a running job must have the memory for one of its ranks. What other jobs hold on the same host is not counted.

**Test.** `Lending.IdleWorkersThatLackTheMemoryDoNotTakeThePlaceOfItsSpares`.
