# One full disk paused a job with output for good

**Found by.** A model that tested saves and repair from outside.

**How it showed.** Another program filled one of eight disks, and a job with snapshots paused for outgrowing its share
of it. Draining that worker did not help.

**Cause.** The job was judged by its last placements, although a new attempt would not use that disk. What it kept on
each disk was not counted again after a repair.

**Fix.** A disk that is full, drained, or too small only because of other programs' files pauses no job while enough
other workers have room. The count is made again when a dataset has changed.

**Test.** `Shares.ADiskThatAnotherProgramFillsPausesNoJobBesideEmptyOnes`.

**Cost.** Such a job may fill what another program has left of a disk, and then moves off it.
