# A scalar whose writer stopped within its pencil was taken

**Found by.** A model that tested [an earlier fix](mixed-region-start-is-refused.md) from outside.

**How it showed.** One of four writers stopped within a plane, and the job started in silence with 18% of its scalar at 0.

**Cause.** The tail of a block is a box with one stair, and one stair made zeros count as round.

**Fix.** A round region has stairs both where it begins and where it ends, along one axis. A tail ends flat.

**Test.** "tail of a pencil" among the faults in `tests/system/test_foreign_starts.py`.

**Cost.** A region of true zeros with a flat side along every axis, such as a wedge in a corner, needs 1e-30 there.
