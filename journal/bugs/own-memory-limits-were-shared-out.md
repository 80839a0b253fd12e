# Workers' own limits on memory were shared out

**Found by.** A model that gave four workers on one machine a control group each.

**How it showed.** A job that fitted each group was refused.

**Cause.** A worker reported only its least limit, and the leader held the sum over a host to that.

**Fix.** Each limit is reported with its group, and holds for the workers that name that group.

**Test.** `OneHost.ALimitOnMemoryIsSharedByTheWorkersThatAreUnderIt`.
