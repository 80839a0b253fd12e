# A forgotten part of a pack was counted beside parts with other contents

**Found by.** It was a known issue of 0.4.0.

**How it showed.** One part was cut off while the case changed and changed back. All parts exited 0, and `unpack` refused them. A
snapshot that was archived meanwhile had the same effect in the leader's model.

**Cause.** A late part's case was compared with the job's, and not with the other parts'.

**Fix.** A hold gives the checksum of its contents, which the part repeats at its end. It counts only if the other parts have the
same.

**Test.** `Transfers.NorIsItCountedIfTheCaseHasChangedBack` and `NorIfTheOthersLackASnapshotThatHasBeenArchived`.

**Cost.** None.
