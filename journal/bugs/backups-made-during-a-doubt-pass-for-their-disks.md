# Backups that were made during a doubt passed for their disks

**Found by.** The model that designed [spells](../doubted-disks.md), as a limit. Another reproduced it.

**How it showed.** Two of three doubted disks were copied, and the originals went on holding elections. The copies were restored, the loss
was accepted, and a job ran. The third disk then took itself for one that had only missed the verdict, and started its etcd beside theirs,
with a log that had gone another way.

**Cause.** A copy kept the spells of its original, so it seemed to descend from all that the third had shared with that.

**Fix.** A disk has not merely missed the verdict of one [from which it has forked](third-coordinator-ends-the-quorum-of-a-restored-cluster.md).
The third stays doubted, and joins afresh. I first had every copy forget its spells. A model that tested restores showed that a restored disk
which had truly missed the verdict then made no quorum: `test_a_backup_that_was_off_as_the_loss_was_accepted_makes_a_quorum`.

**Test.** `test_a_doubted_disk_does_not_overwrite_backups_from_its_doubt_that_have_gone_on`.

**Limit.** A snapshot of a
whole volume [is not known for a copy](../leads/limits-coordinators.md#snapshots-of-volumes).
