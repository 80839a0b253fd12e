# A save that was lost for good kept a worker draining, with no reason

**Found by.** A model that tested the operator's tools from outside.

**How it showed.** After a restore and `accept-loss`, a worker that held no file of the job stayed `draining`.

**Cause.** The manifest still named it, since no repair could move the shard, and `nodes` gave a reason only for data that
others would protect less well.

**Fix.** `nodes` names the job, and the drain ends once that is whole or deleted. I first showed a worker as drained if its
copies were bad and gone. But a disk that hangs lists nothing either, and three seeds of the simulation showed `drained`
turning back, so I took that out. The files that `accept-loss` deleted still count as damage in `nodes`.

**Test.** `Drains.OneThatALostSaveHoldsUpNamesTheJob`.

**Cost.** None.
