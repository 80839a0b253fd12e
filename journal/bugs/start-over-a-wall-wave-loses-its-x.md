# A start over a wave on the walls lost its x

**Found by.** A model that tested the clients and starts.

**How it showed.** A field with x from -lx/2 began half a box away.

**Cause.** The move onto the wave was taken modulo a wavelength, and replaced the move into place.

**Fix.** Of the moves that meet the wave, the one nearest to the move into place is taken.

**Test.** `test_a_foreign_puff_lies_where_its_coordinates_say`.

**Cost.** None.
