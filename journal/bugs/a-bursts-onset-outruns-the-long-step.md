# A burst's onset outruns the long step

**Open, and new since 0.5.0.** `LongStep.KnownIssueKeepsVAtTheWallAsABurstSetsIn` is expected to fail. At the burst's peak it finds rms v 5.9% high, and allows 2%.

**Symptom.** On cells of 11 by 5 wall units, one burst of a start leaves rms v at the wall 3.4% high for 12 viscous time units, and a gradient 6.6%. Over the twin's 100 units they are 0.95% and 2.1%,
which is at the bounds, and over its first 75 they are past them. Three other seeds on that grid reach 0.6% and 1.8% in the mean, with windows of up to 1.5% and 3.3%.

```sh
build/step_error benchmarks/stepping/boxes/start1000.toml 1 twin=99 initial.seed=915 'grid.cells=[108,128,120]' grid.stretch=2.4
```

| Rule | rms v in the first 75 units, and in the worst window | rms gradient |
| --- | --- | --- |
| Today's | 1.3, 3.4 | 3.0, 6.6 |
| Without [the easing in violent bursts](../violent-bursts.md) | The worst window has 3.1 | 6.2 |
| With no long step, at about twice the steps | 0.5, 0.8 | 1.1, 2.4 |
| 0.5.0's, whose twin takes three parts for four | 0.5, 0.8 | 1.2, 2.3 |

**Cause.** It is the long step, and hardly the easing. Twins that begin anew with each window still have 1.3% and 2.5%. The first three windows are clean, and rms v is already 2.2% high at time 1.0.
The walls' limit, a mean over the box, first shortens the step at 0.96. But the worst cell's dt div(u) rises from 0.1 at time 0.78 to 0.4 at 0.95, and reaches 0.87. It does not limit the step much,
since [a lone divergence counts by a sixteenth](../bursts.md). So the error seems to be made in a few cells, before the mean shows them.

## What was tried

Each row is one twin. Errors are in per cent, in the mean and then in the worst window. These are seed 915's first 75 units, with the steps of the first five windows.

| Rule | Steps | rms v | rms gradient |
| --- | --- | --- | --- |
| Today's | 113 | 1.3, 3.4 | 3.0, 6.6 |
| The walls' error follows a rise at once, and not by a quarter a step | 117 | 1.3, 2.9 | 3.0, 5.7 |
| A rising sample is multiplied by the square of its ratio to the held error, by 4 at most | 117 | 1.3, 2.9 | 3.0, 5.6 |
| By its sixth power, and 11 at most | 118 | 1.4, 3.2 | 4.0, 6.7 |
| 1.35 plain steps for 1.7, with the easing | 116 | 1.4, 3.2 | 3.4, 6.1 |
| The worst cell's dt div(u) is held to 0.2 | 119 | 1.2, 2.4 | 3.1, 4.8 |
| To 0.1 | 126 | 0.8, 1.8 | 2.1, 4.1 |
| To 0.05 | 143 | 0.5, 1.0 | 1.3, 2.3 |
| 0.5.0 | 209 | 0.5, 0.8 | 1.2, 2.3 |

**The first guess was wrong.** The walls' limit does lag its samples by about three steps, but neither removing that lag nor extrapolating mends the error. A limit on the worst cell does.

These twins last 100 units, on the same grid. Each entry has the steps, the worst rms velocity, and the worst rms gradient.

| Seed | Today's | A rise is followed at once | Divergence of 0.1 | Of 0.05 | 0.5.0 |
| --- | --- | --- | --- | --- | --- |
| 915 | 186; 1.0, 3.4; 2.1, 6.6 | 190; 0.9, 2.9; 2.2, 5.7 | 202; 0.6, 1.8; 1.7, 4.1 | 227; 0.4, 1.0; 1.1, 2.3 | 347; 0.4, 0.8; 1.0, 2.3 |
| 913 | 175; 0.6, 1.5; 1.8, 3.3 | 178; 0.6, 1.4; 1.7, 3.0 | 179; 0.6, 1.4; 1.7, 3.0 | 195; 0.5, 1.1; 1.4, 2.4 | 331; 0.4, 0.8; 1.3, 2.1 |
| 914 | 164; 0.2, 0.7; 0.6, 1.8 | 166; 0.2, 0.7; 0.5, 1.7 | 169; 0.2, 0.5; 0.6, 1.3 | 186; 0.2, 0.4; 0.5, 0.8 | |
| 81 | 260; 0.3, 0.7; 0.6, 2.4 | 267; 0.3, 0.6; 0.6, 2.3 | As today's | | |

With `start1000`'s own cells on four times its area, seed 53 takes 204 steps today, 207 with 0.1, and 231 with 0.05. It was not twinned.

## What is left

Commit 3e9aef87 has the limit of 0.05, which is not in the solver. It comes near 0.5.0's error for 11 to 22% more steps than today, and the test then finds 1.3%. Before it goes in:

- It is a maximum, so it will tighten with the box, where one burst also counts for less in the means. Measure its cost on billions of points, and try a high norm of the divergence in its place.
- 0.05 was chosen on seed 915. Developed flows, ground and scalars were not run.
- It binds every flow, and should bind only the long step. No other test was run with it, and `Bursts.ADivergenceShortensTheStep...` asserts the opposite.
