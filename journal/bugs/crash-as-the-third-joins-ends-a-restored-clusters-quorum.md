# A crash just as an abandoned disk joins ends a restored cluster's quorum

**Found by.** A model that tested the fixes for restored and moved coordinators.

**How it showed.** All coordinators crashed within a second of the third beginning to join. Afterwards each waited for the others' quorum.

**Cause.** `begin_joining` takes the others' notes of restores, but keeps the ages that the disk witnessed in its own history. It then passes
for a witness, and shows both sound disks to be old until they have aged once more.

**Fix.** A disk that joins another history forgets the ages of its own, as an empty one would. `newer_disks` had the same mistake, and let an
abandoned disk show the newest folder to be old. Both it and `age_witnessed` now ask `age_seen_by`.

**Test.** `test_a_crash_just_as_one_that_missed_the_restore_joins_leaves_a_quorum`, and
`Forks.TheNewestFolderPrevailsOverASecondRestoreHoweverLongTheThirdHadRun`.

**Cost.** None.
