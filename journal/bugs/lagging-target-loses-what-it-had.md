# Records that a lagging target had could no longer be fetched

**Found by.** A model that tested kept copies.

**Cause.** After 256 saves without a copy, all records were joined, also those that the target had. It knew nothing of the result.

**Fix.** Then only those that it lacks are joined. They still cannot be computed again within the cluster.

**Test.** `RecordsThatTheTargetHasStayAsItHasThemHoweverLongItIsDown`.
