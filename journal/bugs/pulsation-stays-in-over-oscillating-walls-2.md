# Samples locked to a pulsation over oscillating walls

**How it showed.** With a fixed step and one sample in each period of the pulsation, Re_tau was 48% high, with an error of 1e-9.

**Cause.** The samples were steered by one period, which was the walls' if they had one. A wave on the walls, the beats of two
periods, the grid's passage and timetables were not steered by at all.

**Fix.** `tones.cpp` lists every frequency that a case is known to have, and the samples keep a lean for each. They stay evenly
spaced until one leans. With a fixed step that is foreseen, so a short job is steered from its first sample. A timetable's
period is unknown, so while one of six pairs or more lasts, each sample's step is a hash of its number.

**Test.** `tests/unit/analysis/tones_test.cpp`, with fixed steps, free ones, and ones whose size follows the period.

**Not chosen.** A hash for every periodic case is simpler and has no bias. But it leaves 1 / sqrt(N) of each swing, where even or
steered samples leave 1 / N, and the fits that tell a laminar flow from turbulence take the samples for evenly spaced. The golden
ratio has frequencies of its own, to which a timetable could lock.

**Limits.** A passive scalar's long timetable moves the flow's samples too, which changes its figures within their errors. No
choice of samples helps if the step itself is a whole number of periods.
