# Rotating convection in an open channel was refused as having a wall

**Found by.** A model that tested [the fix for lids](turned-flow-is-taken-for-a-wall.md) from outside. No release had it.

**How it showed.** Under a weak pressure gradient or wind, 7 of 96 sound fields were refused.

**Cause.** The rule read the plane means, which there are only the noise of the eddies.

**Fix.** The mean flow counts only if it makes up most of the field's speed.

**Test.** `test_a_faint_mean_flow_among_strong_eddies_shows_no_wall` in `tests/system/test_foreign_starts.py`.

**Cost.** A closed channel with such a faint mean flow passes for an open one, as it did before.
