# The ground stopped a part of a tide's way back to phase 0

**Found by.** A model that tested the fixes of starts.

**How it showed.** A branch of a tide over a dyke began at a bulk velocity of -0.12, where phase 0 has -0.21.

**Cause.** The way back is added to whole planes, ground included. Stopping the start in the ground then took out that part, and the dyke's added mass.

**Fix.** Under a pulsation, a stored start gets its bulk velocity back after each pass that stops it, as it does under a flow rate.
The conversion could not do so, since only a projection knows the added mass. [New ground must still stop the flow](pulsation-speeds-up-a-start-over-new-ground.md).

**Test.** `test_a_tide_over_a_dyke_meets_the_phase`.

**Cost.** Thirty exchanges of ghosts in such a start. Its wakes are still those of the field's own phase.
