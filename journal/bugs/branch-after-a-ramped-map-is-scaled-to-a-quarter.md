# A branch after a ramped map was scaled to a quarter

**Found by.** A model that tested the flows and their branches.

**Symptom.** A steady flow through a forest that had been eased in was "converted".

**Cause.** Three lists of the tables in time each left some out. That of `steady_at` lacked the maps' factors.

**Fix.** One visitor, in `timetables.hpp`, knows them all, and the lag of a flow follows the factors too.

**Test.** `Branches.GoByTheDragThatTheParentHadThen`.
