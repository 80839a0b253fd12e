# A canopy that filled the channel counted as the lower wall's stress

**Found by.** A model that tested the walls' drags.

**How it showed.** One flow had Re_tau 916 with a `[canopy]` of height 2, and 59 with the same drag as a map.

**Cause.** A map's drag is given to a wall by its shape, and a canopy's always to the lower wall.

**Fix.** A new job is refused if `holders_of`, the rule for maps, would not give its canopy to the lower wall. Stored jobs go on as they were.
Giving the map to that wall instead would make two like halves differ, and the wall units of a porous channel would mean nothing.

**Test.** `test_a_tall_canopy_has_the_figures_of_its_map_or_is_refused`.
