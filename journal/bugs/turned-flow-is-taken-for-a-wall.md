# A flow that rotation had turned was refused as having a wall at its lid

**Found by.** A scan of random cases, started from their own fields in CaNS's format, by the model that was fixing their frames.

**How it showed.** A laminar open channel with a flow rate and rotation about y had u = 0 and w = 6.9 at its lid, and was refused.
A later scan of 400 such starts refused 78 of the 200 open channels. It also took 36 of the 200 closed ones, which had no `y_face`, for open.

**Cause.** Only u was asked whether it is slow there. Under that rotation u lives in the layers at the walls: it is 0 at a lid,
and can be fast in a wall's first cell.

**Fix.** Under rotation about y, the top is also slow if its whole speed is, and is a lid if the mean flow levels off towards it.
The scan now takes all 200 open channels, and 16 of the closed, each of which it took before. Those were not looked into. A wall
that moves with the flow, or whose layer is inside one cell, would look like a lid.

**What failed.** Asking only for w's speed let [a moving wall pass for a lid](closed-channel-with-a-moving-wall-starts-an-open-one.md).
Asking for little shear let in two closed channels whose cells shrink by half towards the wall, since a file without `y_face` is read
on the case's grid. So the top is compared with the bottom, cell by cell.

The first fix ran only under a flow rate, as a model that tested it showed: with a pressure gradient or a wind, no lid was asked for at
all. It also measured against a speed that included the eddies.

**Test.** `test_a_closed_channel_is_no_open_one_without_a_flow_rate_either` and `test_a_flow_that_rotation_has_turned_along_z_is_told_from_a_wall` in `tests/system/test_foreign_starts.py`.

**Cost.** None.
