# A job with two pencils on a machine ignored a raised minimum

**Found by.** A model that tested the core under faults.

**How it showed.** It ran below `min_workers` for good.

**Cause.** Its ranks were counted, not its machines.

**Fix.** The machines are counted.

**Test.** `Standing.AJobWhoseRanksShareAWorkerHeedsARaisedMinimum`.

**Cost.** None.
