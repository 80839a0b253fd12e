# A rack that is off fills the smaller disks

**Found by.** A model that tested the fixes for racks.

**How it showed.** Repairs took them to 98%, where 0.4.0 took them to 72%.

**Cause.** Only a majority of the disks is asked for room before data is coded anew.

**Fix.** None has been tried.

**Test.** `WideCode.KnownIssueNothingIsCodedAnewOntoTheDisksThatAreHalfFull`.
