# Open: a crash just as an abandoned disk joins ends a restored cluster's quorum

**Found by.** A model that tested the fixes for restored and moved coordinators.

**How it showed.** All coordinators crashed within a second of the third beginning to join. Afterwards each waited for the others' quorum.

**Cause.** `begin_joining` takes the others' notes of restores, but keeps the ages that the disk witnessed in its own history. It then passes
for a witness, and shows both sound disks to be old until they have aged once more.

**Fix.** None yet. The joining disk should take the others' witnessed ages as well.

**Test.** None yet.
