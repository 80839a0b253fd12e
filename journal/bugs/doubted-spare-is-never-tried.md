# A job kept a worker that was cut off, beside a spare that had failed earlier

**Found by.** The queue's seeded schedules, with partial cuts.

**How it showed.** The worker that was cut off was blamed, and chosen again. There was no step in 600 s and 19 attempts,
beside a sound spare that had restarted a few times before.

**Cause.** Workers were ranked by how often they had failed, and of two that both had a bad record, the job kept its member.
Each waiting time between attempts also let a fresh doubt lapse before an old one.

**Fix.** Whoever was blamed for the last attempt is the last choice for the next.

The schedules first showed more of this than there is. Their model had every rank complain of one end of a cut link.
Real solvers keep their connections when they give up, so only the two ends complain, and the model now does the same.

**Test.** `ASpareThatIsStillDoubtedIsTriedBeforeTheWorkerThatIsCutOff` in `tests/unit/leader/blame_test.cpp`.

**Cost.** A job may spend one attempt on a spare that does keep failing.
