# A job that was not allowed to grow kept its cut-off worker

**Found by.** Seed 302008 of the queue's schedules.

**How it showed.** A job ran on two workers and wanted three, while other jobs waited. The link between its two broke. It started
on that pair again and again, beside an idle worker that was still doubted for earlier faults: 19 attempts and no step in 600 s.

**Cause.** With too few sound workers, the restart chose from all three, and took them all. `without_others_workers` then cut the crew
back to two, since a restart is no way past the queue. It kept the first two ranks, and former members keep their ranks, so it always
dropped the newcomer. In the seed two jobs took turns on the pair, but that played no part.

**Fix.** It keeps the best workers, in the order by which every crew is chosen. That puts last the one that was just blamed.

**Test.** `Blame.AJobThatMayNotGrowStillLeavesTheWorkerThatIsCutOff`.
