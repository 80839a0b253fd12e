# After a restore of every folder, a job's id went to another job

**Found by.** A model that tested the operator's procedures from outside.

**How it showed.** A job was submitted after the backup. After the restore another user's job got its id, and the first user's
`watch` and `export` went on with that job.

**Cause.** Ids leapt only at `accept-loss`. If the workers' notes go back too, nobody asks for that.

**Fix.** They leap whenever a leader begins from records that are known for a copy.

**Still open.** If the same backup of every folder is restored twice, both leap to the same id, for nothing on any disk remembers the
first. Only ids that are drawn from the clock or by chance would differ; that was not tried. A snapshot of all the volumes is not known
for a copy at all.

**Test.** `RollCall.IdsLeapAfterACopyThoughNoWorkerKnowsBetter`. `RollCall.KnownIssueAWholeBackupThatIsRestoredTwiceUsesAnIdAgain`
is expected to fail.

**Cost.** Ids also leap in a cluster's or a run's folder that was merely copied, or moved to another disk.
