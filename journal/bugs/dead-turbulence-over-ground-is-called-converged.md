# Dead turbulence over ground was called converged

**Found by.** A model that tested the statistics of flows whose answers are known.

**How it showed.** A perfectly steady flow over a sinusoid, begun as turbulent, was "Converged."

**Cause.** The judge took vv over whole planes for the energy of eddies. Ground, turbines and maps give a steady flow a v
too.

**Fix.** Among obstacles, a flow is also laminar if its profile of vv differs by under 3e-4 between the last two runs of
windows that each last a turnover. That needs no new sums, so stored jobs are judged alike.

**Test.** `test_turbulence_that_has_died_over_ground_has_not_converged`.

**Cost.** One more small sum over the ranks for each verdict.

**Under a cycle,** a laminar flow is not steady either. So each window also keeps eight harmonics of its samples' phases, and
the flow is laminar if those and a parabola in time leave under 1e-3 of vv in the latest 24 or 16 windows. Three dead flows over a
sinusoid left 4e-6 to 5e-4, and a turbulent one in a box of 6 by 3 left 4e-2. A fit to the whole span failed, since the tail of the
transient left 6e-3. Windows of 0.4.0 lack the harmonics.

**Under two cycles,** four harmonics of the second and four beats are fitted too, as if each window's samples were evenly spread. That
takes 26 windows. It found all of nine laminar wakes, with pulsations of 10 to 70%; two harmonics found five. A flow that
reverses is still missed.
