# A ramp in the parent's future stopped the scaling of a start

**Found by.** A model that tested the later fixes to start fields.

**How it showed.** With a wall at 1 until time 500, a field from time 8 and a child at 100, the factor was 1 and not 10.

**Cause.** A field that is young enough to remember its start took the whole of its walls' courses for its past. The fix
for ramps that end brought this back.

**Fix.** The walls are cut at the field's time. A stable past also seemed to count as a drive, which was seen once and
has not been followed up.

**Test.** The last case of `test_convection_is_not_scaled_up_by_walls_that_it_lags` in
`tests/system/test_scaled_starts.py`.

**Cost.** None.
