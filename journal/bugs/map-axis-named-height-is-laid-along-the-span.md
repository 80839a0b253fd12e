# An axis named height was laid along the span

**Found by.** A model that tested maps and other input files.

**Symptom.** A source near the ground filled the whole depth.

**Cause.** An axis with an unknown name went by its place.

**Fix.** As for [the terrain by latitude](terrain-by-latitude-is-mirrored.md).

**Test.** `test_a_force_is_not_laid_at_other_heights`.
