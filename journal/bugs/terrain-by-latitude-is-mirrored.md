# A terrain by latitude was mirrored

**Found by.** A model that tested maps and other input files.

**Symptom.** A raster with north up was refused with "sort it". Sorted, it put a northern hill in the south.

**Cause.** An axis with an unknown name went by its place.

**Fix.** Only unnamed axes, and those with names that a library made up, go by their place. Any other name is refused, with the way that z
points. A list of geographers' names would never be complete.

**Test.** `test_a_map_is_not_laid_against_its_coordinates`.
