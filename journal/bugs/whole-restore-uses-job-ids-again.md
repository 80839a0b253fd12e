# After a restore of every folder, a job's id went to another job

**Found by.** A model that tested the operator's procedures from outside.

**How it showed.** A job was submitted after the backup. After the restore another user's job got its id, and the first user's
`watch` and `export` went on with that job.

**Cause.** Ids leapt only at `accept-loss`. If the workers' notes go back too, nobody asks for that.

**Fix.** They leap whenever a leader begins from records that are known for a copy.

**What failed.** The first fix leapt to an id that the records alone decided. So the same backup, restored twice, leapt to the same
one, and a model that tested the fix showed that a mere move spent the ids of a later restore. The time at which the leader began now
chooses among 9,973 blocks beyond all known ids. Two leaps that know nothing of each other still meet once in that many times, and a
snapshot of all the volumes is not known for a copy at all.

**Test.** `RollCall.IdsLeapAfterACopyThoughNoWorkerKnowsBetter` and `RollCall.AWholeBackupThatIsRestoredTwiceUsesNoIdAgain`.

**Cost.** Ids also leap in a cluster's or a run's folder that was merely copied, or moved to another disk, and then have about nine digits.
