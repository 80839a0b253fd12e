# Averages that keep x, z or a phase

## The problem

Every statistic of 0.3.0 was of whole planes. So no wake could be seen, and a travelling wave's Stokes layer counted as
turbulence: a peak ww+ of 139 where about 1 is right (withheld-statistics.md).

## The design

**Plain bins of phase would not have cured that.** Across one of 16 bins, a sine of amplitude A has a variance of 0.0064 A², which is
about 1 in wall units too. So each record also sums its signals times the offset from the bin's middle, and times its square. The
mean is the least-squares parabola's value at the middle, and the stresses are about that parabola.

| Option | What is left of the wave, in A², by arithmetic |
| --- | --- |
| 16 plain bins; 256 | 6e-3; 3e-5 |
| A kernel with vanishing moments | Small only while the samples cover the phases evenly. Not built |
| 16 bins with a parabola | 2e-8, for any samples. A laminar wave gave 3.5e-8 |

**The grid moves, and the sums stand still.** Each rank keeps the sums of its own block's range in the walls' frame, and a sample goes
there by one exchange along x. An axis that is not kept is summed first, and the heights are shared out along it. So the sums are
an ordinary array of a save, and any layout can read them.

**Products are interpolated, and not velocities.** Interpolating the velocity would take energy from the small eddies. Linear weights
on the products would add a sixth of the squared change of the mean across a cell to each variance, which is 0.1 in wall units for that wave
on 64 cells. Six nodes left 6e-6 A² on 32. That failed beside a turbine, and
[the signals are now shifted by their Fourier series](bugs/steady-wake-has-pressure-variance-on-the-moving-grid.md).

**Variances are those of the faces.** A velocity averaged to the centre has less variance, and would not match `statistics.h5`. Summing
each component's rise across the cell gives it back, for three more values a record.

**A sample waits for its messages.** The other statistics spread theirs over ten steps. These can be several times the size of the
flow, so keeping them in flight would double the memory, and need checks of their own for wrong bits.

**Errors come from slots of windows,** so a span can still be chosen afterwards. A volume has 8 slots of 15 doubles for each cell, which
is 24 times a save's fields. Keeping only a total, the open batch and the batches' squares would take three eighths of that, but could
not drop a transient. The key `y` was added instead.

## A turbulent wave

The case of withheld-statistics.md ran in mixed precision, and was averaged from time 150 to 600 with 16 phases. Its peak ww+ was 0.82.
As a check, the wave's first four harmonics were taken out of 18 snapshots:

| y+ | 0.3 | 2.8 | 6.3 | 13 | 24 | 40 | 77 | 136 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| ww+ by phase | 0.0027 | 0.106 | 0.294 | 0.523 | 0.742 | 0.820 | 0.669 | 0.371 |
| From the snapshots | 0.0028 | 0.108 | 0.295 | 0.520 | 0.724 | 0.827 | 0.669 | 0.363 |

`vv`, which the wave hardly touches, was within 0.03% of the planes' own, and its errors were 0.88 to 1.01 of theirs.

## The cost

On 96 x 48 x 96 cells in mixed precision, with a sample every 10 steps, three cases were timed on one core at once, three times, on a busy
machine. Over the plain case's processor time, keeping x took 1.05 to 1.07. Keeping x and z at every height took 3.6 to 3.8, where I had
guessed 1.15. These runs were short, so they include the early joins of windows.

The sample's loops then ran over rows inside columns. On 64 x 32 x 64 cells, with a sample every 5 steps, this is what a whole volume
added for each cell and sample, from the difference of a long run and a short one. Each was timed once, on a busy machine, and the bits are the same:

| Loops | Nanoseconds |
| --- | --- |
| As they were | 620 |
| In the order of memory, with the records fetched ahead | 550 |
| Also vectorised, by `-O3` | 310 |

So the order, which I had blamed, was the smaller part. Whole jobs of 300 steps, in turn, went from 10.0, 8.1 and 7.5 s to 7.2, 5.0 and
5.4 s. A step then takes 2.7 times the plain one, or 1.2 times if only x is kept. `plan` is fitted to those two.

## The errors against seeds

Eight seeds of one turbine in an open channel, at Re_b 1800 on 40 x 24 x 32 cells, were averaged for 34 turnovers. This is the share of
values that lay within two errors of the seeds' mean, allowing for each one's own part in that:

| Average | `u_mean` | `v_mean` | `w_mean` | `uu` | `uv` |
| --- | --- | --- | --- | --- | --- |
| A map at the hub | 0.94 | 0.96 | 0.83 | 0.93 | 0.97 |
| Keeping x | 0.96 | 0.97 | 0.79 | 0.91 | 0.96 |
| By 8 phases | 0.95 | 0.97 | 0.79 | 0.90 | 0.97 |
| By 8 phases, in the 12 seeds of pulsating-verdicts.md | 0.97 | 0.96 | 0.90 | 0.96 | 0.98 |

The spread of the turbine's mean power was 1.01 times its error. That of `w_mean` was up to 1.7 times. The likely cause is that nothing
but friction holds the bulk along z, which then remembers for about 12 turnovers. That is [mended](bugs/error-of-the-mean-along-z.md).

## Not done

- A place's slots lie together, so a sample touches an eighth of each kilobyte. Slots outermost would be faster.
- The budgets, spectra and higher moments of w under a wave stay withheld, as does `ww` in `statistics.h5` itself.
- No published table of a travelling wave's stresses by phase was found to compare with.

## A cheaper shift

An average that keeps x made a step 1.6 times as dear. Seven signals were shifted for each cell, in sixteen lanes of doubles. The factors of the shift were found again in every round, in software quadruple precision, and the products were scalar code.

A shift is linear and alike at every x, so the fields are now shifted instead, and the signals are formed afterwards. That is four lines in the flow's own precision, 32 to a transform in float. Two lines share each lane's round-off,
so no batch mixes two fields: a faint scalar would drown beside the pressure. The three changes were not timed apart.

Processor time over a plain step, with the cases at once on the same cores: 192 x 256 x 96 cells in mixed precision, a sample every ten steps, and AVX-512. Each is one run of 20 steps on a busy machine.

| | 0.5.0 | Now |
| --- | --- | --- |
| One rank | 1.62 | 1.08, and 1.10 in another run |
| 2 x 2 ranks | 1.58 | 1.16 |
| MB that the average adds to a step of one of those, beside 1.2 | 6.3 | 2.1 |

**On separate machines the bytes will matter most.** A long ring sends nearly every cell out and back: 3.2 bytes a point a step, or six halos. `plan` had left them out, and now counts them. If z is not kept, the rank that shifts a line
could also form its products, and send back only their sums, which would halve that. It was not built.

Planes had a like cure. A value took a variant's dispatch and four `wrap`s, and each row of a plane across x was a cold cache line. Lines are now found once, rows are fetched ahead, all threads share the work, and the sum of
`p_before` is kept from the step before. My first fetch did nothing, since GCC deletes a function that only fetches. Three aligned planes at every step, one with Q:

| | 0.5.0 | Lines, and the kept sum | With fetching |
| --- | --- | --- | --- |
| One rank | 1.40 | 1.135 | 1.09 |
| 2 x 2 ranks | 1.23 | | 1.09 |
