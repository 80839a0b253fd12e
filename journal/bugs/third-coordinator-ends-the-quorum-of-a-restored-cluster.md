# A coordinator that had missed a restore ended the restored cluster's quorum

**Found by.** A model that tested the operator's tools.

**How it showed.** Two coordinators and the workers were restored, and ran a job. When the third returned with its own disk, all three lost
their quorum for good, or the third led beside their leader and denied the job. If the two had been copied again, they gave way to it, and the job was set aside.

**Cause.** The restored workers vouched for the two, so no disk was doubted or still a copy. Two forks of one log then met in etcd.

**Fix.** `store/forks.hpp`. A copy notes the age from which it goes on. A disk that has witnessed a later age without that note is from
another history. Once workers have vouched for the copy, neither side is a witness for the other, and only one with a majority starts etcd.
The rest join afresh. Comparing spells alone would not do: it cannot tell a restore from folders that were only moved to new disks, and a
power cut just after such a move would have left no majority.

**Test.** `test_one_that_was_off_as_the_whole_cluster_was_restored_joins_afresh`, and `Forks.*`.

**Cost and limit.** `disk.json` keeps the last 100 restores. A restore that 0.4.0 made left no note, and a snapshot of a whole volume leaves none.
