# A worker was shown as drained while a repair wrote to it

**Found by.** A model that tested saves and repair from outside.

**How it showed.** An empty worker was `drained`, and seconds later `draining` again. Turned off in between, it cost the
save a copy.

**Cause.** Its state looked only at durable manifests, and a repair was not cancelled when its receiver was drained.

**Fix.** Such a repair is cancelled. A worker is `draining` while any manifest, durable or not, any repair or any
running job's placement names it. Uploads had the same mistake, so a slab that was on its way to a worker that has since
been drained is sent again.

**Test.** `Drains.AWorkerThatARepairIsAboutToWriteToNeverGoesBackToDraining` and
`DrainsAndUploads.ASlabThatWasOnItsWayToADrainedWorkerIsSentAgain`.

**Cost.** That repair or slab starts again.
