# Data that got the narrow code kept it for good

**Found by.** The model that wrote the wide code, which left it as a known issue.

**How it showed.** A snapshot that was saved or repaired in a shortage held its job's `protection` at 3.

**Cause.** Coding it anew would have left the old fragments on the disks, at 3.58 times its size in all.

**Fix.** A row of the Cauchy matrix does not depend on how many rows there are. So repair adds three parity fragments to those
that exist, and nothing is left over. Only whole copies are coded anew.

**Test.** `WideCode.ANarrowSaveGetsMoreParityOnceTheClusterHasGrown` and `WideCode.WhatWasRepairedInAShortageIsWidenedAfterIt`.

**Cost.** 8 + 2 data grows by a sixth when its cluster becomes large, or is upgraded, and each shard is read for that.
