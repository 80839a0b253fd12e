# Dead turbulence over ground was called converged

**Found by.** A model that tested the statistics of flows whose answers are known.

**How it showed.** A perfectly steady flow over a sinusoid, begun as turbulent, was "Converged."

**Cause.** The judge took vv over whole planes for the energy of eddies. Ground, turbines and maps give a steady flow a v
too.

**Fix.** Among obstacles, a flow is also laminar if its profile of vv differs by under 3e-4 between the last two runs of
windows that each last a turnover. That needs no new sums, so stored jobs are judged alike.

**Test.** `test_turbulence_that_has_died_over_ground_has_not_converged`.

**Cost.** One more small sum over the ranks for each verdict.
