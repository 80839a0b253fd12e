# `accept-loss` gave up records that no worker had shown

**Found by.** A model that tested the operator's tools.

**How it showed.** After a restore and `--keep-saves`, one retired worker called, and `--delete-saves` was given. The real workers then
returned and deleted a finished job's save, where the cluster should have asked again. Workers that had last run 0.4.0 did so without `--keep-saves`.

**Cause.** The order covered all marks up to the restored records' own latest date, which after one commit is today. And marks of 0.4.0 all had the date 0.

**Fix.** The records' own marks are known by their authors, not by date. A mark without a date is ordered by its author and commit.

**Test.** `LateWitness`.

**Cost.** None.
