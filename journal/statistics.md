# Statistics that close, cost little, and survive any layout

## The problem

Statistics had to cost at most 3% of a run, be bitwise the same across saves and restarts, be
restorable on another layout, and give budgets that close within 5% of peak production.

## Budgets: rearrange the solver's equations, do not discretise the textbook's

The obvious way is to take the continuous terms (-2 uv dU/dy, -d(uuv)/dy, ...) and difference them.
Their sum then differs from the rate of change by a truncation error, which cannot be told from
sampling error or from a bug. That version was never built. Instead each budget is the solver's own
right-hand side, multiplied by the velocity and regrouped:

- The advection conserves energy, so for uu, vv and ww it reduces exactly to a production and the
  difference of a flux on the faces, such as <V u(j) u(j-1)>. Note the product of neighbours: the
  square of their mean does not close.
- For uv no such flux exists. The kernel evaluates the whole advection of u and v, and the turbulent
  diffusion is that total less the production. It is the largest of the kernel's five passes.
- Only one ghost layer, with two of its edges, is valid. Sums that seemed to need more were moved to
  another plane, or summed by parts: <dV/dz du/dz> became -<u d2V/dz2>. p needs no ghost at all.
- Everything is taken about the plane mean of that instant. The row's first rank removes the means
  from the reduced sums, so no rank waits for a mean before it sums. It also removes p's arbitrary
  constant, and makes averaging linear, so windows add.

That gave a test with no physics in it: over a step of 1e-5, each residual must equal the measured
rate of change of its stress to 1e-4 of the dissipation, at every height, on a 3 x 2 layout. It
passed the first time that it ran to the end.

In `rk3-one-solve` the stored pressure is half a step old, which would make the pressure terms first
order in dt. The budgets extrapolate it with the step's own two pressures.

## Cost

Best of 15 on one core of a busy machine, 256 x 128 x 128, in ns a point for one sample:

| | AVX-512 | AVX2 |
| --- | --- | --- |
| Moments (bound by memory) | 1.5 | 2.4 |
| Spectra at three heights | 0.9 | 0.9 |
| Budgets | 9.1 | 11.8 |
| A step, for scale | 34 | 38 |

Budgets at every sample would cost 3.4% of that step. At every fourth they came to 1.4% in all, but
the step is limited by memory and gains more from a quiet machine than the budgets do, so that left
little room. Their residual was 0.2% of peak production against a limit of 5%, so they can spare the
samples: now every eighth.

## Waiting

A sample starts a reduction along the row and returns. Its result is collected at the next sample
or save. Since collection always happens in sample order, a save changes no bit. The spanwise
spectra need whole lines, so their five planes for each height are transposed in the row; they are
transformed one step later, when the data have surely arrived. Sending only every eighth x, or
single precision, would save bytes, but the spectra would no longer sum exactly to the variances.
At one height in a block of 64 planes it is 0.06 bytes a point a step, so it was not worth it.

## Same bits for any vector width

A sum is kept in eight interleaved parts, whatever the vector. A narrower machine makes several
passes over a line that is already in cache. The cells beyond the last whole vector go to a ninth
part through the same code at width 1, so nothing reads past a line.

## Windows

Users cannot know beforehand when the transient ends, nor how long they will extend a run. A fixed
window length is either too coarse for a short run or unbounded for a long one. So there are at most
64, and when they run out, pairs are joined. The default starts very short, since joining only goes
one way. Which window a sample falls in depends on its time alone, and not on the run's end.

## What a sample weighs

The first rule was the step before the sample, which is first order. Over oscillating walls the step
follows the phase, from 0.036 to 0.107, and the walls' power came out 1.2% low with an error bar of
0.3%. The options were replayed on every tenth row of that run's diagnostics; the exact power is
0.004431.

| Weight | Power |
| --- | --- |
| The step before | 0.004380 |
| The time since the sample before | 0.004326 |
| Half the time between the samples on either side | 0.004805 |
| The step, extrapolated from the two before | 0.004424 |
| The mean of the steps on either side | 0.004439 |

The obvious cure, the trapezoidal rule between samples, is by far the worst: ten steps are too coarse
a grid for it. A weight must be the local density of steps, so that the samples are a fair draw from a
sum over all steps. The last two do equally well. The last needs no new saved state, since the next
step's first try is known already, and it cannot be negative.

## A mean that swings

Moments about the time mean counted the inertial oscillation as uu and ww: 0.19 at the lid of a laminar
Ekman layer. Taking every flow's moments about the plane's mean would part from the published channel
data, which hold that mode, so only flows that swing by design do. They keep one more row, which the
height's keeper forms from the moments, with no new pass or message. The old row could not be reused,
since one window may hold samples of two releases. Older saves have the variances in their budgets' sums.

## Are the error bars honest?

The first version made each batch one eddy turnover long, on the guess that this was enough. To
check, 24 seeds of a small channel (48 x 48 x 40, Re_b 2800, `rk3`) were each averaged over 19
turnovers, and the reported error was set against the true scatter between seeds:

| Batches | Turnovers in each | Reported / true, U | The same, uu | Within two errors, U |
| --- | --- | --- | --- | --- |
| 16 | 1.2 | 0.71 | 0.88 | 81% |
| 9 | 2.1 | 0.82 | 0.96 | 86% |
| 6 | 3.1 | 0.89 | 0.99 | 86% |
| 4 | 4.7 | 0.94 | 1.07 | 83% |

The guess was wrong for the mean velocity, which remembers longest. Longer batches cure the bias, but
too few make the estimate itself noisy. So a batch is three turnovers, and there are at least six.

## The mean pressure rides with the save

Outputs give p a zero volume mean. Computing it at export would read all of p to write a small box:
32 GB at 4 billion points. A save now reduces it once. Planes and probes store each rank's part of
it instead, and export adds the parts, so a probe at every step needs no message.

## A fault found by reading

The spectra's all-to-all was told each row's own message size. Once two-level routing existed, a row
without a spectral height (size 0) chose it, and a row with one went direct. The two take different
numbers of tags, so every later job-wide reduction was mismatched, and the first save failed.
Only rows of about twenty ranks on a large grid show it, which no test had. Every row now gives the
same size, and a test has that shape.

## Rules that left the manual

Evenly spaced samples could all fall at the same phases of a periodic flow. So with buoyancy, rotation or a scalar's
changing walls, the costly sample of each eight is picked at random. If the walls oscillate as a whole, it is the one that best evens
out the phases taken so far. If the plain samples begin to favour some phases of such walls, each is put off in the same
way, by fewer than `every_steps` steps. So it is with a pulsation. With an average by phase, the plain samples are always scattered so.

If the span holds samples that an earlier release took about the time mean, `uu` and `ww` come from the costly
samples, and the skewness and flatness of u and w are NaN.

Releases up to 78634f5 did not keep their samples' phases. For those samples the walls' mean w is continued from the two
lowest cells, and `pdfs/wall_shear/z` is NaN. If the costly ones fell at the same few phases, they are left out.
If the plain ones did, the verdict says so.
