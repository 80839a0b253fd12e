# A closed channel with a moving upper wall could start an open one

**Found by.** A model that tested [an earlier fix](turned-flow-is-taken-for-a-wall.md) from outside.

**How it showed.** Both halves of a channel whose walls oscillated were squeezed into an open channel, in silence. No release had it.

**Cause.** That fix counted any w at the top as a flow that rotation had turned, even the wall's own.

**Fix.** Counting w only under rotation, and beyond the case's amplitude, still let in the walls of another case, as the same
model showed. So that fix was undone.

**Test.** `test_a_wall_that_moves_along_z_is_no_lid` in `tests/system/test_foreign_starts.py`.

**Cost.** None.
