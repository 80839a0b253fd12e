# Turnovers under a cycling wall fell with the window's length

**Found by.** A model that tested [an earlier fix](turnovers-under-a-cooling-wall-jump-tenfold.md) from outside.

**How it showed.** One flow counted 91 turnovers in short windows and 17 in windows of one period, so error bars were
withheld.

**Cause.** The wall's rate was taken between a window's ends, and cancelled over a cycle.

**Fix.** A window is cut wherever a wall turns, and the speed is the mean over those parts. Convection that lingers
after a ramp has ended within the span is not counted, which [is no bug](../leads/statistics.md).

**Test.** `test_turnovers_under_a_cycling_wall_do_not_go_with_the_window` in `tests/system/test_flow_statistics.py`.

**Cost.** None.
