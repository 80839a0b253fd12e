# After a restore, ephemeral workers left with the only copies

**Found by.** A model that tested the operator's tools.

**How it showed.** They were released with their first orders, and the save was gone.

**Cause.** The restored manifest named other workers, which were presumed to be up. Behind that lay a second fault: stray copies
on a disk that is about to go counted for nothing, so they could never have been adopted.

**Fix.** `needs_worker` holds a worker with unnamed files until the named copies are surely safe, if it is ephemeral or the
records know nothing of those files. It is also held for data whose manifest is lost, and for a join that may hold missing
records. A lost shard may adopt strays from such a worker, and is then moved.

**Test.** `UnknownFiles` and `FormerHolders.EphemeralOnesHandOverTheirFilesBeforeTheyGo`.

**Cost.** An ephemeral worker may stay until a new leader has heard the others, or a repair has ended.
