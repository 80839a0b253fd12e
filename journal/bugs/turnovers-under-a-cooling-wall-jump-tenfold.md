# Turnovers under a cooling wall went with the window's length

**Found by.** A model that tested [an earlier fix](turnovers-follow-walls-outside-the-span.md) from outside.

**How it showed.** Convection under a steadily cooling lid was "Converged." after 7 turnovers, which it counted as 18.

**Cause.** The drive was how far the wall moved within a window. A last window of one sample had none, and then the whole
ramp since time 0 counted.

**Fix.** A window's drive is that of its middle, and a change that all given walls share counts as a source of its rate.
The past counts only if nothing drives any part of the span.

**Test.** `test_a_cooling_lid_has_the_turnovers_of_a_source_of_its_rate` in `tests/system/test_flow_statistics.py`.

**Cost.** None.
