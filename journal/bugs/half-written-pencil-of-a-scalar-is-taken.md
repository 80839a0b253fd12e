# A scalar whose writer stopped within its pencil was taken

**Found by.** A model that tested [an earlier fix](mixed-region-start-is-refused.md) from outside.

**How it showed.** One of four writers stopped within a plane, and the job started in silence with 18% of its scalar at 0.

**Cause.** The tail of a block is a box with one stair, and one stair made zeros count as round.

**Fix.** Asking for stairs on both sides refused the tail. The same model then showed that a gap in the middle of a pencil
has those too, so the rule for round zeros was undone. No release had it.

**Test.** "tail of a pencil" and "gap in a pencil" among the faults in `tests/system/test_foreign_starts.py`.

**Cost.** A round region of true zeros needs 1e-30 there again.
