# Convection counted its turnovers with walls from outside the span

**Found by.** A model that tested the commands and their results from outside.

**How it showed.** A case whose wall was to be a hundred times hotter later ended as "Converged.", with error bars, after
2.9 turnovers that it reported as 29.

**Cause.** The free-fall speed came from every value that a wall or the start ever has.

**Fix.** It is the mean, over the span's windows, of what the walls and sources drive in each. If they drive nothing at
the span's end, it is what the start and the past drove, and never the future.

**Test.** `test_turnovers_follow_the_walls_within_the_span` in `tests/system/test_flow_statistics.py`.

**Cost.** Such jobs run longer before they converge. A new export gives an old one its true verdict.
