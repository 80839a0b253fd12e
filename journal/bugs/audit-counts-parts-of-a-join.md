# The simulation's audit counted records that a join had replaced

**Found by.** The schedules of disks: "job 1 is said to survive 3 losses or a rack, but records-1-1-16 survives 2".

**Cause.** The audit was wrong, and the leader right. A trace showed that it failed in the very tick in which a join was committed in
its parts' place. They stay in the store for one more round, but nothing lists them, and one of them was still awaiting a repair.

**Fix.** The audit excuses records only if longer ones, which it checks, have all their steps. It reads that from their contents.

**Test.** `Joins.OneThatIsSaferThanItsPartsGivesTheJobItsProtectionAtOnce`.
