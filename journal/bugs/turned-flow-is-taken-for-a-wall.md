# A flow that rotation had turned is refused as having a wall at its lid (open)

**Found by.** A scan of random cases, started from their own fields in CaNS's format, by the model that was fixing their frames.

**How it showed.** A laminar open channel with a flow rate and rotation about y had u = 0 and w = 6.9 at its lid, and was refused.

**Cause.** Only u was asked whether it is slow there.

**Fix.** Tried, and undone. Asking w too let [a moving wall pass for a lid](closed-channel-with-a-moving-wall-starts-an-open-one.md), in silence.

**Test.** `test_a_flow_that_rotation_has_turned_along_z_is_not_slow_at_the_lid` in `tests/system/test_foreign_starts.py` is expected to fail.

**Cost.** None.
