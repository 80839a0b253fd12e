# A branch after a lull was multiplied by 7

**Found by.** A model that tested the flows and their branches.

**Symptom.** The branch kept the parent's wind, half an inertial period after that was halved.

**Cause.** The parent's speed was taken from the inertial circle, which passes near rest while the eddies do not.

**Fix.** A child that keeps the drive, or repeats the same tables, takes the field as it is. For others, the parent counts as at least as
fast as its drive or the child, whichever is slower. Damping the circle away was considered, but it underrates a flow that swings past its
new wind. With the whole floor for a drive that opposes the child's, a flow that had just begun to slow was 9% out, so that has a third.

**Test.** `Branches.TakeTheFieldAsItIsWhateverTheTablesDidBefore`, over 300 random cases, and
`Branches.AreNotMultipliedWhileTheParentSwingsThroughRest`.
