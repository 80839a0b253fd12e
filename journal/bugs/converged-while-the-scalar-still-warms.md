# A job converged while its scalar still warmed

**Found by.** A model that tested the statistics from outside, against exact solutions.

**How it showed.** A scalar that began at 0 between walls at 0 and 1 ended as "Converged." with Nusselt numbers of 2.4
and 20.9. Both should be 11.3.

**Cause.** Only the spread of the profile about its volume mean was watched. The slowest mode between walls of given
value is the level of the core, which hardly changes that spread.

**Fix.** Where a wall holds a value, the volume mean, measured from those walls, takes part in the search for the
transient and in the test for drift. Its change must also take up no more than `until_converged` of the scalar's flux,
which catches a drift too slow to stand out. Measuring from the walls keeps a steadily ramped wall equivalent to a
source. The mean flow's energy is now taken past the walls too, and the bulk velocity's gain as a vector, so that the
frame and the direction do not matter.

**Test.** `Convergence.AScalarsMeanMustHaveStoppedRising`.

**Cost.** Jobs with such a scalar run until it has settled, which can be several times longer.
