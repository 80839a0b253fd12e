# Joined planes were never split after a restore

**Found by.** A model that tested the operator's tools, as a lead.

**How it showed.** After `accept-loss`, `archive` waited for good for planes and probes, although a joined dataset with all of them was whole on five
disks. It showed in five of six runs on real workers.

**Cause.** A join's id is made of its last part, the term and a count. The first leader after the backup began a join in its first round. So did the
restored leader, in the same term and before any worker had called, and both gave it one id. The restored leader then took the files on the disks for
its own unfinished join, and never asked for their manifest. Its job could not run, so that join never ended. I first suspected the workers that were
off, and the search for strays. Counting the calls of a stuck leader under a debugger ruled those out.

**Fix.** A join is given up once its parts are of an earlier era than the records.

**Test.** `Splits.AreNotHeldUpByAJoinThatTheRestoredLeaderHadBegun`. The simulation had missed it because its terms never went back.

**Cost.** None.
