# After a restore, a later leader gave up a snapshot that had moved

**Found by.** A model that read the rule for [what was archived since a backup](export-waits-for-what-was-archived-since-a-backup.md),
and then reproduced it.

**How it showed.** After a backup, two workers were drained and their saves removed by hand. The backup was restored and the loss
accepted while they were off. The coordinator was restarted as they came back, and gave the snapshot up as archived, though two
other workers had it.

**Cause.** Which workers lack a dataset was stored, but that another has it was only in the leader's memory.

**Fix.** The dataset's record notes the era in which that was heard. A later restore begins another era, and is judged afresh.

**Test.** `ArchivedSince.IsNotWhatHasMovedThoughItsNamedWorkersCallALaterLeader`.

**Cost.** One more key in that record, which earlier ones lack.
