# A half-written shard was named unread

**Found by.** A model that tested saves and repair from outside.

**How it showed.** An owner came back with a snapshot of its disk from the middle of a save. Its partial `.unsynced`
file got the final name, and counted.

**Cause.** A repair took any such file for a new shard, and a new shard was only read while it was being sent, which was
skipped when every holder had its copy.

**Fix.** An unsynced file is read to its end before it is named. A repair keeps it if it is whole, since it may be the
only copy, and otherwise rebuilds the shard.

**Test.** `AnUnsyncedShardIsReadBeforeItGetsItsName` in `tests/unit/saving/verdicts_test.cpp`.

**Cost.** A new shard whose sending ends early is read once more, from the cache.
