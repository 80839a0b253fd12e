# A new worker that was made from a witness's image vouched for a backup

**Found by.** A model that tested the new rule for witnesses from outside. That rule caused it.

**How it showed.** A backup was restored while the only witness was off. A new machine from an old image of it ended the wait, and
a finished job was gone.

**Cause.** A disk's id counted under any name, but it is copied with its folder.

**Fix.** A witness needs its name too, which also ended [another bug](renamed-disk-is-awaited-for-ever.md).

**Test.** `RollCall.ANewWorkerFromAnImageOfAWitnessIsNone`.

**Cost.** As in that other bug.
