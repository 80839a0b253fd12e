# Layouts parted over a source between rising walls

**Found by.** A model that tested the fixes of the step.

**How it showed.** With walls whose values follow a uniform source, two layouts differed by 1.4e-3 after 100 steps in mixed precision.

**Cause.** The scalar [rose as a whole](mixed-layouts-part-over-a-uniform-source.md), but any wall with a value was taken to stop that.

**Fix.** A wall limits `free_rise` to the slope of its own table. The limit on settling counts only the part of the source that the walls do not follow.

**Test.** `Mixed.LayoutsAgreeOnAScalarWhoseWallsRiseWithItsSource`.

**Cost.** Other bits for a scalar with a source and a table of a wall's values.
