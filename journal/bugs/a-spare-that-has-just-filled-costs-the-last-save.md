# A spare that has just filled costs the save at SIGTERM

**Found by.** A model that tested the latest fixes to saves. 0.4.0 has it too.

**How it showed.** A spare's disk filled 0.5 s before SIGTERM reached a job's four workers, of seven. The spare took over and could not write its shard.
The workers left after 80 s, with shown steps unsaved.

**Cause.** From the code and the simulation. The spare takes over before it has reported its full disk. The job then leaves a member that cannot save only by ending
the attempt, and a new one needs `min_workers` that are not being stopped. Three were left.

**Fix.** None was tried. `plan_takeover` refuses a job whose save is in trouble, and the ranks wait in a required save, so the rank cannot go to another spare.
That takes a change to the solver's side of takeovers, or a trial write by the successor, and both were too large for the day of a release.

**Test.** `OrderlyStop.KnownIssueAJobSavesInTimeThoughASpareHasJustFilled`. There the attempt ends after 10 s, and the steps are unsaved likewise.
