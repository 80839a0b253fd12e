# A save that was lost for good kept an empty worker draining, with no reason

**Found by.** A model that tested the operator's tools from outside.

**How it showed.** After a restore and `accept-loss`, a worker that held no file of the job stayed `draining`.

**Cause.** The manifest still named it, since no repair could move the shard, and `nodes` gave a reason only for data
that others would protect less well.

**Fix.** Data that cannot be read does not hold up a worker whose copies are bad and gone. One that has a part of it
says so. The files that `accept-loss` deleted still count as damage in `nodes`.

**Test.** `Drains.ALostSaveHoldsUpOnlyAWorkerThatHasSomeOfItAndThatSaysSo`.

**Cost.** None.
