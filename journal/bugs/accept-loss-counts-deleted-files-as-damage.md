# After `accept-loss`, sound workers were shown as damaged

**Found by.** A model that tested the tools for operators from outside.

**How it showed.** `nodes` counted damage on every worker that had held a save which the older records name.

**Cause.** The lost records had replaced that save, and had it deleted. The leader took the missing files for a fault of
the disks.

**Fix.** What a worker already lacks when it is recalled from the lost records does not count as damage. Its copies are
still marked bad, and repaired if they can be. Only that leader remembers this. If it is replaced in the seconds before the
copies are marked, the next one counts them.

**Test.** `Timeline.SavesThatTheLostRecordsHadReplacedAreNotDamage` in `tests/unit/leader/timeline_test.cpp`.

**Cost.** None.
