# A tile with coordinates shrank on a finer grid

**Found by.** A model that tested maps and other input files.

**Symptom.** Ridges had half their wavelength.

**Cause.** The spacing was compared with the box, and not with the cells.

**Fix.** As for [the map on other heights](map-on-other-heights-is-taken-by-index.md), each coordinate is compared with its cell's centre.

**Test.** `test_a_map_is_not_laid_against_its_coordinates`.
