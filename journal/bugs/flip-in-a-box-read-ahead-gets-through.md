# A flip in a box that was read ahead reached the export

**Found by.** A model that tested the solvers' checks of their memory.

**How it showed.** With `every_time`, 7 of 12 flips in the copy from the step before changed the exported box, with no alarm.

**Cause.** One guard checked the recorder as an observation began, and summed it anew at the end. A flip in between was used, and then forgotten.

**Fix.** Each copy has its own sum, which is compared after the blend. A box's is taken value by value as it is written, since reading
a box is a large part of such a step.

**Test.** `WaitingCopies.APlaneThatWasReadAheadIsCheckedAfterItsUse`.

**Cost.** None: a copy is read once for its check, where it was read twice.
