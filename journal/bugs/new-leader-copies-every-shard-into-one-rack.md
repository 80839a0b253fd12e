# Whole shards crowded into a rack that lacked a worker

**Found by.** A model that checked protection against the files on real workers' disks. It was never released.

**How it showed.** With one of 25 workers down or drained, the disks of its rack went from 30% to full. For one that was down it took a change of
leader.

**Cause.** Only an owner in the short rack survives two racks with 15 + 5 fragments, so repair moved every shard there. A new leader counted the
absent worker for 10 s when it set that goal.

**Fix.** A shard leaves a sound owner for no rack but the first. Further racks are sought only as far as the workers that are up give them.

**Test.** `WideCode.WholeShardsDoNotCrowdIntoARackThatIsShortOfAWorker`.

**Cost.** None.
