# Frequent snapshots made a job several times slower

**Found by.** A model that used a cluster of five workers as a researcher would.

**How it showed.** Twenty snapshots took a job from 2 s to 20 s.

**Cause.** A snapshot waits for the save before it. The worker went on pacing that save's fragments to
spare steps that were not being taken, until the solver had been silent for over a second.

**Fix.** Before it waits, every rank tells its worker so, and the pace ends at once. With 200 steps of
128 x 64 x 64 cells, 20 snapshots of 21 MB and five workers on three busy cores, the job took 27.6, 28.7
and 28.3 s before, and 7.8, 7.2 and 7.4 s after, in turn. Without snapshots both take 4.6 s. I did not
divide the remaining 0.14 s for each snapshot among the copy, the syncs and the commit.

**Test.** `ASaveIsNotPacedWhileTheJobWaitsForIt`, and `AnUnsettledSavePutsOffOptionalOnesAndHoldsBackTheLast`.

**Cost.** One message from each solver to its worker, for each required save.
