# Choosing the span, and saying whether it has converged

## The problem

With no `start_time`, 0.1.0 averaged the transition in, and reported a peak rms v of 1.14 for 0.79.
It also gave error bars for any two windows: five samples gave Re_tau 180.2 +- 0.6 for 176.4.

The trials below replay the diagnostics of 170 seeds of one small channel (40 x 48 x 40 cells in
5 x 2 x 2.4, Re_b 2800, 1,600 time units, where a turnover is 16) through the real windows. The truth
is their mean after time 200.

## Where the transient ends

A fixed start cannot be right: a start from a developed field needs none, and one from rest needs
hundreds of turnovers. The 64 windows were already kept, so the span is chosen from them afterwards.
The table gives the rms error of the wall stress, and the bias of the turbulent energy, in percent.

| Rule | To time 120 | To 400 | To 1,600 |
| --- | --- | --- | --- |
| Keep everything | 2.8, +55 | 1.08, +17 | 0.43, +4.1 |
| Drop the first half | 2.2, +1.0 | 1.07, +0.3 | 0.54, 0.0 |
| The cut that gives the least apparent variance of the mean | 3.0, +0.9 | 0.96, +0.1 | 0.41, 0.0 |
| Up to the last window that is 4 deviations from the second half | 1.9, -0.9 | 0.78, -0.2 | 0.41, -0.1 |
| The earliest cut within 1.5 times the least variance, doubled | 2.7, +1.0 | 0.75, +0.1 | 0.40, 0.0 |

The third is the marginal standard error rule. Its flaw was a surprise: a quiet stretch at the end
often wins by chance, and it threw away up to 1,152 of 1,600 time units. Preferring the earliest cut
that is nearly as good cured that. With the doubling, 95 runs in 100 were cut by time 64, against 128
with a factor of 1.25 and 800 with 1. A factor of 2 did a little better at time 400, but would let a
bias of a whole standard error stay. The fourth rule is as good here, but it cannot see a slow trend,
which widens the deviation that it is measured by. The last rule was kept.

In a short run that rule still went past the half by chance, in 45 runs of 100 at time 120. A cut
past the half must now gain a factor of 4, which took the error there from 2.6 to 2.2, and changed
nothing at 400.

The cut is doubled because the tail is inside the noise. After the burst, Re_tau dips to 172 near
time 50, which no single run can tell from chance, and the fourth rule left a bias of -0.75% in the
stress at time 120.

Three series are watched. Under a fixed pressure gradient the stress settles long before the flow
rate does, so the mean flow's energy is the third.

## Error bars

How often the truth lay within one error, and within two:

| Span ends at | Turnovers in a batch | Batches | Plain | With Student's factor |
| --- | --- | --- | --- | --- |
| 200 | 1 | 8 | 57%, 87% | 66%, 94% |
| 300 | 1 | 14 | 63%, 90% | 67%, 94% |
| 300 | 3 | 5 | 67%, 96% | 85%, 97% |
| 400 | 3 | 7 | 68%, 94% | 83%, 96% |
| 1,000 | 3 | 16 | 75%, 96% | 77%, 97% |

For the friction alone, short batches and the factor would do. But the mean velocity remembers for
longer ([statistics.md](statistics.md)), so batches stay at three turnovers. One factor cannot make
both 68% and 95% right. It is set for two errors, which is what the report draws, so one error
covers a little too often.

Stopping when the estimated error is small favours runs whose estimate is low by luck. That was
measured with the real program, and is in [validation.md](validation.md#figures-that-left-the-manual): the cover of two errors fell from
95 to 98% to 92 to 96%.

## Drift

Comparing the halves against the error bar fails, because a trend widens the bar. For a pure straight
line in six batches the difference is only two of its standard errors, however steep. So the scatter
is taken between successive batches, which gives 5.2 for the same line.

**That was not enough at five batches,** the fewest, and so the ones at which a job first may stop.
There the line gives 3.95, just under the limit of 4: no trend could be seen at all. The limit is now
0.7 of what a line gives, if that is less than 4.

## A bulk velocity that is still rising

Under a fixed gradient the flow rate settles over about eight turnovers, and the stress balance cannot
see it, since an even acceleration leaves the total stress straight. But the momentum balance says
exactly how much of the force goes into it: the bulk velocity's change over the span, times the height,
over the span and the walls' stress. That share is now held to the wanted error.

The trial was an open channel at Re_tau 180 (28 x 24 x 28 cells in 4 x 1 x 1.8), spun up with a passive
scalar and then made stable at Ri_tau 6, with `until_converged = 0.01` and 12 seeds. Three runs of 200
turnovers give a bulk velocity of 16.66.

| Rule | Mean bulk velocity | Lowest | Highest | Lowest Re_tau | Mean time at the stop |
| --- | --- | --- | --- | --- | --- |
| Drift of the mean flow's energy alone | 16.56 | 16.30 | 16.92 | 176.6 | 31 |
| With the balance, the bulk's own series and the lower limit on drift | 16.64 | 16.46 | 16.92 | 179.1 | 41 |

The three changes were not tried apart. The bias has gone, and the scatter of about 0.8% that is left
is what an error of 1% allows. Two stronger stratifications were meant as the trial and laminarised.

## Flows without eddies

A dead flow is the steadiest of all, so it passed every test: an energy of 6e-20 was "Converged.", as
was a fluid at rest at a Rayleigh number of 9e5. The measure of life is the mean square of v, because v
has no plane mean, whatever the mean flow does, and every stored window has it.

A floor alone leaves a hole above it, where eddies fade or grow but are too weak to move the friction.
The test for drift is blind to a steep exponential: the first batch makes both the change and the
scatter, and their ratio is 1.4. So it is given the logarithm, which is a straight line.

Laminar flows are also run on purpose, and must still end. They are told apart by the case: a laminar
start, or a Reynolds number too low for turbulence. A job whose turbulence died runs on to its end
time, with a warning. Ending it there would have called it finished, and a stratified flow may revive.

## Time without samples

Steps given up for a new realisation lie inside the span. Rather than store the breaks with the
windows, the span is capped by the samples' weight times the steps between samples. That needs no new
format, and so corrects old saves too.

## Who judges

`until_converged` must end a job at the same step whatever the saves, so the solvers judge as each
window opens. They run the function that export runs, with sums over heights done by a reduction.
So `status`, the stop and `summary.json` cannot disagree. Each save carries the verdict in its header,
and the leader only copies it.

A first version stored "ended here" in the save and judged again on restoring. A job could then end
without a step, at a save that already existed. The leader now remembers the target that was met, and
a restored job always steps on to the next window.

## Rules that left the manual

As of 0.4.0, an average has converged when all of these hold:

- The average spans 15 turnovers, which is the least that gives an honest error bar.
- The relative standard error of the friction velocity is at most 0.5%, or the case's `time.until_converged`. A fixed
  pressure gradient sets the friction, so there the bulk velocity's error is tested, unless the walls slide past each
  other, the flow rotates about y, or it has turbines or `[[forces]]`.
- The total shear stress, which is a straight line in a steady flow, departs from that line by at most 2% of the wall
  stress. The limit is four times `until_converged`, if that is more. With walls that slide past each other or rotation
  about y, that is the vector along x and z, unless the span has samples of a release that did not keep vw.
- No pairs of time and value change the drive within the span. `until_converged` also waits for their last change.
- The transient ended in the first half of the run.
- Nothing drifts by more than four of its standard errors, or by fewer if there are under seven [batches](../docs/research/convergence.md#error-bars).
  That is tested for the friction, the bulk velocity, the turbulent energy, the walls' transfer of buoyancy, the mean
  square of the velocity's and each scalar's profile, and each scalar's mean, measured from the walls that hold a value.
- If the bulk velocity is free, its change over the span takes up no larger a share of the driving force than the limit
  on the friction's error. Nor does the change of such a scalar's mean take up a larger share of its flux.
- The flow is turbulent, or convects. That means that, in the latest window, the mean square of v is over a millionth of
  u_tau².

Under a fixed pressure gradient the bulk velocity wanders for longer than a batch lasts. Its error is therefore taken from
its ratio to the friction velocity, which forgets quickly. The relative error of `u_mean` is at least as large.
The bulk along z wanders likewise under any drive, unless there is rotation about y. Its error comes from its angle to the walls'
stress, and sets the least error of `w_mean`. Both rules also hold in [local averages](../docs/research/statistics.md#averages-that-keep-x-z-or-a-phase).

A job with `until_converged` would tend to end on an estimate that is low by luck. So the error that is tested is at least
the steadier one that three times as many batches give, raised by 10 to 30%, and its other errors grow in proportion.
