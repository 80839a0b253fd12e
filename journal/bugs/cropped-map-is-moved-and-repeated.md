# A cropped map was moved and repeated

**Found by.** A model that tested maps and other input files.

**Symptom.** One source became eight, none in its place.

**Cause.** Only the mean spacing of x and z was read.

**Fix.** As for [the map on other heights](map-on-other-heights-is-taken-by-index.md), each coordinate is compared with its cell's centre. A
crop to one plane is refused too. A crop that begins at the origin cannot be told from a tile, so every tile is now told of.

**Test.** `test_a_map_is_not_laid_against_its_coordinates`. `test_a_corner_or_a_coarser_grids_map_is_not_taken_for_a_tile` is expected
to fail: its files and cases are, byte for byte, those of the tiles that the manual offers. Nor would a parent's grid tell, since the same
tile on finer cells is how roughness keeps its size in wall units at a higher Reynolds number.

**Since 0.6.0.** A tile [needs a key](../doubtful-inputs.md), and that test passes.
