# `node remove` did not wait for a second rack

**Found by.** The model that made saves compare their racks, by reading. A model that tested protection found the second case.

**How it showed.** A dead worker could be removed while a repair had left its data surviving one rack, not two. So could one with files whose
manifest the coordinators lacked.

**Cause.** The wait was capped at one rack, because a second can hang on one full disk. And only drains asked about files without a manifest.

**Fix.** It waits for as many racks as the dataset has with the absent workers, as far as the disks that have room could give them. It asks what a
drain asks.

**Test.** `WideCode.AWorkerIsRemovedOnlyOnceTwoRacksAreSurvivedAgain`.

**Cost.** A removal can be refused for longer.
