# A replay from a job's start needed room for all its planned output

**Found by.** A second model that read the rewritten fallback, and tried to break it on real clusters.

**How it showed.** A cancelled job that had lost its one small save never began to compute it again.

**Cause.** A job that had gone back to its start was taken for one that had never saved.

**Fix.** It needs room for its saves, as any job that has saved does. What it keeps is still held to its share.

**Test.** `AReplayFromTheStartNeedsRoomOnlyForItsSaves` in `tests/unit/leader/weak_saves_test.cpp`.

**Cost.** None.
