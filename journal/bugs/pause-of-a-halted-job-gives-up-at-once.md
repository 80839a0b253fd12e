# A pause of a halted job gave up at once

**Found by.** A model that tested saves, as a lead.

**How it showed.** It left shown steps unsaved after 0.2 s.

**Cause.** Its 10 s wait for workers ran from when the job had stopped.

**Fix.** It runs from the order.

**Test.** `Standing.APauseOfAJobThatHasLongBeenHaltedWaitsBrieflyForWorkersToSaveItsSteps`.

**Cost.** None.
