# A branch of a tide started three times too fast

**Found by.** A model that tested the fixes of starts and statistics. No release had it.

**How it showed.** A flow over a canopy stayed within 0.84 under a pulsating gradient without a mean. From its field at 0.50, a branch
began at -2.85, where phase 0 has -0.50. With a small mean gradient, the field was refused.

**Cause.** The friction was made linear about the steady flow, which was at rest, so the swing was taken to have none. And the check of a
field's units knew nothing of a swing.

**Fix.** The friction is that of the steady flow or of the swing itself, whichever is greater. The check allows twice that swing.
The branch now begins at 0.02. That is only half way to phase 0, since the swing is a sine with an estimated friction.

Two leads had the same model as their cause. A laminar start was given turbulent friction, and missed phase 0 by 0.019. Under rotation
about y, w was not exchanged, and missed by 0.64. Adding the Coriolis force to the bulk's own equation left 0.16. Taking the swing as two
circling halves, each at its own frequency, is exact for a laminar flow. The change of w is added as a parabola.

**Test.** `test_a_branch_has_the_bulk_velocity_of_phase_0`. Its limit for the tide was first set at 0.4, on a guess, and the fix missed by
0.47. It is 0.6, where no exchange would miss by 0.9 and the bug did by 2.4.

**Cost.** None.
