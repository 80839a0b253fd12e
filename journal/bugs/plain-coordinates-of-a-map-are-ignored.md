# A map's plain coordinates were ignored

**Found by.** A model that tested maps and other input files.

**Symptom.** With datasets x and z beside it, one source became four on a finer grid.

**Cause.** Only attached dimension scales were read.

**Fix.** Datasets that are named for an axis count too. An unnamed axis that has the size of another axis's coordinate, and none of its own,
is refused.

**Test.** `test_a_map_is_not_laid_against_its_coordinates`.
