# Telling a start field from a misread one

## The problem

Ten copies of one 16 x 24 x 16 field, each saved as some user's tool saves it, were run for one step
of 1e-6. The clean one starts at Re_tau 136.5. Release 0.1.0 ran five of the others without a word
(axes in another order, packed integers, a fill value, wall units, a CaNS half channel), and refused
four. The reader took a dataset for a bare array, and the solver's projection and flow-rate
correction turn any array into a flow.

## Two layers

What a file says about itself is honoured in `Hdf5Variable` and `StoredComponent`: names, packing,
marks of missing values, unwritten chunks. What it does not say can be seen only in the values, so
the client surveys them before it uploads.

| Where to check the values | Why not, or why |
| --- | --- |
| In the solver, after the first projection | Exact, but the job has then been uploaded and has queued, and `submit` cannot exit with 2 |
| During the upload | No second read, but the refusal comes after hours |
| In a pass before the upload (chosen) | One more read, of at most 67 million points. Compressed fields that fit the tile cache are expanded only once |

## How much would the projection change?

None of the rejected measures was built; each was ruled out on paper.

- **The largest divergence** has no scale. Noise in v next to a wall cell of height 1e-4 gives a huge
  divergence and a change no larger than the noise.
- **The largest change** would refuse a parabola with 30% Gaussian noise, whose worst point is 4.5
  standard deviations out.
- **A Poisson solve on the client** needs the whole field in memory. But only the correction's energy
  is wanted, d' inverse(A) d for each mode, and forward elimination gives that while holding one
  plane. Averaging the divergence onto 32 x 32 cells keeps each flux exact and needs no FFT. It gives
  0.85 for a wave of amplitude 1.2 in u, where the exact value is 1.2 / sqrt(2). Finer scales are
  covered by a Gershgorin bound, which is at most 30% low for white noise.

A lone -999 barely moves a root mean square on a large grid, so spikes have their own rule.

An unnamed (y, x, z) file with nx = nz changes by only the level of the fluctuations, and passes all
of that. It gives itself away by being divergence-free with the axes exchanged. The first version of
this rule also refused any hand-made u(x) with v = w = 0, which is trivially divergence-free once
exchanged; now dv/dy must take part in the balance. The tests' own field was symmetric in x and z, so
it could not have shown a wrong order of axes until a term was added.

## Speed

768 x 64 x 512, one gzip chunk for each component, on three cores of a busy machine. Each of the 96
slabs used to expand the whole chunk, since HDF5's cache holds 1 MB.

| File | h5py reads it | `submit`, with the check and the upload |
| --- | --- | --- |
| Plain | 0.5 s | 2.0 s |
| One gzip chunk | 3.6 s | 6.1 s (reported for 0.1.0: over 130 s, where h5py took 1.4 s) |
| Plain, stored as (x, z, y) | 0.5 s | 4.3 s |

A larger HDF5 chunk cache would have cured the second row only. In the third, every plane is
scattered over the whole file, so the same cache of tiles serves both.

## One component in other units

A w that is 16 times too large has a root mean square of under one bulk velocity, so the projection's
change stayed below its limit. Lowering the limit would refuse noisy hand-made starts. But the wrong
component keeps its shape: its term of the divergence still correlates with the sum of the other two,
where noise gives nothing. The survey keeps the 3 x 3 products of the terms, which also give the factor.
A single hand-made wave can correlate by chance, so it must fit to 99%. With one wave all three
components fit equally, and the largest is blamed.

## From one drive to another

ce61c37 knew one number of a parent, its expected bulk velocity along x. That gave 0.707 for a wind
turned by 45 degrees, no scaling for Couette flow or convection, and no change of frame. For a reversed
flow it gave -1, which leaves the sign of uv alone while the shear's changes: the eddies then feed the mean.

A `Conversion` is now worked out from the two whole cases. The client applies it to a file, whose
attribute holds the case. For a job the leader stores it with the child, since the parent may be deleted
between two attempts that must have the same bits.

| Choice | Rejected, on paper |
| --- | --- |
| Turn only the planes' means, but for an exact half turn | Turning every vector without moving it makes the fluctuations divergent. No other angle keeps the box periodic |
| Move the field onto the wall's wave, with cubics | Giving the wall a phase is exact, but breaks the documented formula, on which probes and phase averages rely. Whole cells leave up to half a cell of slip. A Fourier shift makes each rank read whole lines |
| Exchange the Stokes layer where the walls move as a whole | No shift can change that phase. Refusing would leave no way on, as a run never ends on a period exactly |

## A stable flow's start

An open channel at Re_tau 180 and Ri_tau 10, on 80 x 48 x 80 cells. Its steady bulk velocity is 17.2.

| Start | Lowest Re_tau after t = 2, sampled at whole times | Outcome by t = 10 |
| --- | --- | --- |
| ce61c37 | 123 | Laminar |
| The eddy diffusivity fades at the lid | 134 | Nearly dies, and bursts at t = 9 |
| And eddies in place of transition, two seeds | 153, 141 | Turbulent, after a lull |
| And a slope of 1.8 added to the mean, two seeds | 167, 161 | Turbulent |
| A slope of 3.0, the worse seed | 177 | Steady from the start |
| As built, with 2.6, two seeds | 174, 174 | Steady from the start |

The wrong flux at the lid looked like the whole cause, and was only a part. The flow must also gain
10% in speed, which it does by letting the wall's stress fall, and the eddies starve meanwhile. The slope is
now that of Monin and Obukhov's profile, with a constant fitted here, which gives 2.6.

That start still killed Ri_tau 20, on 64 x 48 x 56 cells. We had blamed the box, since Ri_tau 25 laminarises even
from a developed flow at 10. But the jump was to blame: with the buoyancy raised through 8, 12, 15 and 18, for 8 to 12 time
units each, the flow at 20 stayed turbulent for all of 30, at a bulk velocity of 18.8. The start had 17.9, because the slope's
saturation, a guess, set in too early. And its scalar had a neutral flow's flux, 0.039 where about 0.024 is steady.

| Start at Ri_tau 20 | Lowest Re_tau, as a mean over 2 time units | Outcome by t = 13 |
| --- | --- | --- |
| As above | 127 | Laminar |
| The eddy diffusivity over 1 + 3 z B / u_tau^3, where B is the neutral flux of buoyancy | 153 | Turbulent, after a lull |
| The same limit to the slope, with a sharper knee | 166 | Turbulent |
| Both (chosen), three seeds | 160 to 169 | Turbulent; the slowly raised flow itself dips to 162 |

With both, the scalar's profile is within 0.03 of the developed one. Ri_tau 10 on the first grid starts at its steady 17.2,
and Ri_tau 25 was still turbulent at t = 26. The limit of the slope, which matters only far beyond these, is still a guess.

## Left out

HDF5 2 writes compressed data with a layout message of version 5, which Debian's 1.10 cannot open.
Reading it would take a parser of our own for five kinds of chunk index, so it is refused with the
cause and two remedies.

## Rules that left the manual

These are the details of the conversion and of the checks, as of 0.4.0.

| What differs | What is done to the field |
| --- | --- |
| The speed | It is multiplied by the ratio of the two cases' speeds, as defined below |
| The walls' mean velocity | It is moved to the new frame |
| The direction of the drive | Its mean profile is turned, and is mirrored if the rotation about y changes sign. With `turn_round`, beyond a right angle, the whole field is first turned half round |
| How much of the flow comes from sliding walls, and how much from a pressure gradient | A straight line and a parabola are added, to make up the difference |
| The phase of a wave on the walls, since the new job begins at time 0 | It is moved along x, with cubics, to the same place on the wave. Copies of a smaller box stay on the wave too, and get a seed's noise to part them |
| The phase of walls that oscillate as a whole | The laminar Stokes layer of its own phase is exchanged for that of time 0. The turbulent fluctuations keep the old phase at first |

A case's speed is the first of these that either case has. If only one of them has it, the factor is 1.

1. The greatest of its expected bulk velocity, its wind and its walls' sliding, measured past the walls. Beside a flow
   rate, that of an undisturbed `"laminar"` parent under a pressure gradient is its laminar bulk velocity. If the parent's drive
   changes, it is that expected at the field's time, which lags a gradient, a wind or the walls. A pulsation counts unless the new case has the same.
2. The free-fall speed of the convection that the walls and sources drive at the field's time. A flow lags its walls, so
   it is scaled up only by as much as the new drive exceeds the strongest of its last two turnovers, which may reach back
   to its start. If the new case's walls change, it is the nearest that they pass through. If no wall or source drives
   either, only a change of `buoyancy` counts.
3. The amplitude of the walls' oscillation.

CaNS's frame is the first of these that applies:

1. `initial.wall_velocity`: the mean u of the walls in CaNS, in its units. It is 0 if they were at rest.
2. A case with a flow rate needs none, since that sets the mean of u in any frame.
3. `bcvel` in the run's `input.nml`, in the folder or the one above, if its `ng` is the field's. The field is refused if
   its cells resolve the walls and its mean u leads elsewhere, by over 2% of the flow's speed.
4. The mean of u, continued to the walls, if the cells resolve them. It must lead to the case's own walls, or miss them
   beyond doubt, by over 2%. A frame stays in if it is within that continuation's error, or under 0.1%.

| Fault | How it is recognised |
| --- | --- |
| Data is missing | A value is not finite, or is marked by `_FillValue`, `missing_value` or the valid range. A dataset or a chunk was never written. A virtual dataset's sources are missing or do not fill it, or an external file is short. u is exactly 0 in a part of the channel, or any component is among eddies. A lone value exceeds five bulk velocities. A scalar that varies breaks off into zeros over half a section of the channel or around a hole, or has a value ten times its range away from the rest, which is in at most three cells, is exactly 0 in under half of them, or is 99 or more in size |
| The data is inconsistent | x or z is uneven, centres and faces disagree, a variable's own coordinates fall or are not the velocity's, or CaNS's files are of different steps |
| It is laid out in another way | It ends in x or z with its first cells again, as with a repeated end point or guard cells. It has far less divergence with x and z exchanged, with u or w on the upper faces, or, without `geometry.out`, on other counts of cells |
| It is no channel | `cbcvel` in CaNS's `input.nml` has side walls, an inflow, no walls, or a lid where the case has a wall |
| It is half of a channel | The mean of u differs greatly between two smooth walls at rest. Conversely, another program's field for an open channel is refused if it fills the height and is slow at the lid. Under rotation about y, a mean flow that levels off there is taken |
| It is in another frame | Another program's field slides as the walls do, but is offset from both. Or, under a pressure gradient, it has a mean profile but little bulk velocity; `scale = 1` takes that |
| It flows across or against the drive | Another program's mean flow is along z where the case is driven along x, or the reverse, and the case does not rotate about x or y. Or it has half the wind's speed, at over 78 degrees to it. Or its walls slid the other way. `scale = 1` takes it |
| One component is in other units | It would balance the divergence of the other two if it had the other sign, or were over 1.8 times larger or smaller. A field without v is not held to this |
| Its divergence is large | The projection would change the velocity by more than half the bulk velocity, in the root mean square. A parabola with 30% noise passes |
| It is in other units | Its speed is outside the range in the next table |

Zeros are suspect only because a part of a file that was never written reads as 0. They are taken in a dataset that has
another fill value, as those of xarray and netCDF do, and in any file with `initial.exact_zeros = true`.

| The case is driven by | The field must have |
| --- | --- |
| A flow rate | From 0.3 to 1.95 times that flow rate |
| A pressure gradient | From 0.2 times the expected flow rate to twice the laminar one. A field at rest passes, as does convection whose own mean flow may outrun the drive, and any field with a `scale`. Without buoyancy or oscillating walls, another program's field is at rest only if it has no mean profile, and nothing but noise over 2% of the expected flow rate |
| Moving walls, or a wind | From 0.15 to 5 times their speed, in the root mean square, or none at all. This applies only to another program's field without a `scale` |
| A pressure gradient, with moving walls or rotation about y | From 0.15 times the expected flow rate to twice the laminar one without rotation, or to 5 times the walls' speed. This applies as the row above does |
