# Checks for wrong bits inside the step

## The problem

In 0.3.0 a flipped bit in a field went on into every later step. Of 111 wrong results from 400 random flips on small
pencils, 37 were in the fields, 31 in the pressures and 4 in the pressure's solution. A flip that made a step look wrong
was worse: the step was halved, and the job went on with other bits.

## What is summed, and where

A sum is of the values' bits as integers, so it is exact, and its order does not matter.

| Data | Summed | Checked |
| --- | --- | --- |
| The own cells of the velocity and scalars | In the correction's kernel | By each tile, just after its last use of a plane |
| The own cells of both pressures | Likewise | In the kernel of each later correction, which reads them last |
| Each tile's rim: ghosts, and other tiles' cells | As the halo copies or decodes them | By that tile |
| The walls' ghosts, and v where it is mended | Once they are completed | By each tile |
| The predicted fields; the solve's source | In the kernel that delivers them | In the correction's kernel; by the solve |
| The solve's solution | By the solve | In the correction's kernel |
| Means, History, peaks, waiting rows, a step's weights | After each change, with XXH3 | Before the next change, or after their last use |

A check comes after the use, since a flip stays. `Simulation::verify` reads it all, for saves and takeovers.

**Rims have a sum for each tile.** Tiles read their neighbours' cells at any time in a sweep, so the owner's check can come too
early. I first meant to keep one total, in which a cell counts once for each tile that reads it. But twice the sign
bit is 0. `AFlippedSignIsFoundInEveryRow` holds that.

**A rejected sweep is made twice.** If the two deliver other bits, that is an exact finding. If only the totals differ, and the
second is accepted, the step goes on with the right bits. Two results that are not finite are not compared, since
such bits may depend on the junk beside a line.

**One false alarm.** The first version raised one at every start in mixed precision without cuts. The two trials that
find the first pressure deliver into the same arrays, and the first trial's ghosts were completed after the second had
delivered. That changed only a velocity which is thrown away, so 0.3.0 was right. Each trial now waits for its ghosts.

## The alarm at too much divergence

Sums do not see arithmetic. The divergence that the next sweep measures sees that of the solve, the correction and the
ghosts' coding.

Comparing it with the last rows would be tighter. But those would have to be saved, or a false alarm would not repeat, and a
sound machine would get a strike. So the limit is a multiple of a scale that one step gives. These are the largest
divergences in 176,000 to 239,000 steps of the unit tests and of four shipped grids, in roundings of each scale:

| Scale | Double | Mixed |
| --- | --- | --- |
| The largest speed over a cell, plus the largest gradient | 2,000 or more | 6,700 |
| Plus the case's usual speed over a cell, for flows near rest | 1,300 or more | 26 |
| Plus the divergence before the projection, times the cells' aspect squared | 11 | 11 |
| Plus dt k over the shortest side squared, for the pressure's ghosts | 11 | 6.9 |

The limit is 1,024 of the last in double, and 256 in mixed precision. On 2 x 2 pencils with 4 and 13 million cells,
whose ghosts are rounded coarsely, 1,260 more steps reached 1.3. Those had the cells of `retau5200` and of Re_tau 550, but
only began to be turbulent. No larger grid was tried.

It is loose on thin cells. On those of Re_tau 550 it is 5e-9 in double. In mixed precision it is 1.4 to 1.8 there, over a
thousand times the usual divergence, so only gross errors show. The rank with the worst cell is the suspect. Beside a cut, or with
a transposing solve, the fault may be another's.

## Cost

The machine's load was 50 to 170 on 32 cores, and runs in turn differed by 30%. So each figure is from one run of `perf`,
as a part of all samples, or from builds that shared one core at the same time. Those repeat to about 2%. Sharing
a core makes the caches colder than they would be.

| Percent of a step, in three runs | Passes over planes and rims | XXH3 | Sums in the kernels |
| --- | --- | --- | --- |
| 32 x 64 x 48, double | 3.3 to 4.0 | 0.4 to 0.5 | Up to 2, in the noise |
| The same, mixed | 3.3 to 3.9 | 0.6 to 0.8 | About 2 |
| 96 x 512 x 90, double | 3.6 to 3.9 | Under 0.2 | 0.2 |
| The same, mixed | 2.1 to 2.2 | Under 0.2 | 0.5 |
| 192 x 128 x 180 on 4 threads, double | 5.6 to 6.0 | Under 0.2 | 1.8 |
| 2 x 2 pencils of 32 x 64 x 48, double | 5.4 to 5.6 | 0.4 | Under 1, in the noise |
| 2 x 2 pencils of 96 x 128 x 90, mixed | 4.0 to 4.3 | Under 0.2 | 0.7 |

| Processor time over 0.3.0's, side by side | These, and the checks of the solve and the tables | Also the sums of waiting sheets |
| --- | --- | --- |
| 32 x 64 x 48, double | 1.08 to 1.15 | 1.11 to 1.15 |
| The same, mixed | 1.16 to 1.21 | 1.18 to 1.22 |
| 96 x 256 x 90, double | 1.01 to 1.05 | 1.26 to 1.33 |
| The same, mixed | 1.02 to 1.03 | 1.26 to 1.35 |
| `canopy180` on 96 x 64 x 64, either precision | 1.01 to 1.06 | 1.17 to 1.24 |
| `cooled_ekman500` likewise | 1.05 to 1.08 | 1.08 to 1.12 |

So the aim of 4% is met only on large pencils, and not at all with the sheets' sums where the band is deep. The small pencil's
loss in mixed precision is more than the profiles explain.

Where the reader's pass goes mattered. On 96 x 256 x 90, with the stages' kernels as 50:

| The pass over a plane | Double | Mixed |
| --- | --- | --- |
| A plane later, or after a whole implicit system | 6.0 | 4.5 |
| Just before the bends read it, less what they then save | 4.1 | 3.6 |
| Just after the bends | 3.4 | 1.9 |

Summing inside the bends' kernel then saved 0 to 0.8% of a step, since most of what is left is the rims' misses in
the cache. It was taken out again: see 6852b13b, "Try summing the velocity's bits in the kernel of the bends".

## Making the sheets' sums cheaper

Each slot of a waiting sheet was read four times for its sum: once written, before the implicit solve, after it, and on release.
The last three mostly came after it had left the cache. Two changes were made, in this order.

1. "Sum the waiting sheets' changes in the solve's registers". The solve returns the bits that it stored, less those that it
   overwrote, so the passes before and after it go. A flip stays in the balance, so the solve's own time is now covered too. Dead
   slots are not summed. The last stage lets its inputs go just after their last use, unless a fast face is within two planes. These
   three parts were not timed apart.
2. "Sum the waiting sheets in the registers of the stages' kernel". It sums what it writes, and the planes below it that it reads
   last. The queue reads only the margins that are left. This also cut the summed region to each level's patch.

| Processor time over 0.3.0's, side by side, in three or six runs | Before | After 1 | After 2 |
| --- | --- | --- | --- |
| 96 x 256 x 90 at `re_bulk` 2820, double | 1.20 to 1.44 | 1.08 to 1.20 | 1.07 to 1.15 |
| The same, mixed | 1.26 to 1.34 | 1.09 to 1.17 | 1.05 to 1.10 |
| 96 x 512 x 90 with the cells of `retau1000`, mixed | 1.03 to 1.11 | 1.02 to 1.13 | 1.01 to 1.13 |
| The same with a tanh stretch of 2.42, so a first cell of 0.3 wall units | 1.09 to 1.22 | 1.03 to 1.15 | 1.07 to 1.11 |
| `sum_bits` in a profile of the first, as a part of all samples | 18% | 8.8% | 5.5% |

The load was 90 to 170, and the ratios repeat only to about 5%. In each run that had both, 2 beat 1 on the deep bands, by 1 to 7
points. On the cells of `retau1000` neither change shows. There the passes that sum are 3.3% of a profile. The flows were only a few
steps old. Developed turbulence has more fast faces, which keep the last stage's inputs until they are cold; that was not timed.

To look for false alarms, a build that freezes every sheet ran 20 tests of the step, at every vector width, and gave 0.3.0's bits
in 20 runs. Of 223 random flips on the large pencil (89 in double, 134 in mixed precision), none got through: 137 had no effect, 1 crashed
the solver, and 85 were caught, 3 of them in these sheets.

The aim of 4% is still missed on deep bands. Passes remain for the last level after its delivery, around the relaxation, for
scalars, for planes with a force, and in the first two stages of tiles that are cut in x. None was tried in registers.

### Small pencils: part of the cost was the benchmark's

XXH3 was 5.7 to 7.2% of a profile on 32 x 64 x 48 in mixed precision. I guessed the tables. A call graph showed the rows that wait:
`millrace bench` left them all until its end, and each step checked them again. A job takes them after each step. Once the
benchmark did so too, XXH3 was 2.3%. Side by side, where each build makes far fewer steps, the gain was within the noise: 1.06 to 1.11
in double and 1.12 to 1.17 in mixed precision are left. The passes over planes and rims are 3.0% of that profile, and `sum_bits` 2.7%.
Nothing was done about those.

### On a quiet machine

All the figures above are from a busy one. `docs/wrong-bits.md` of commit 1d5845a6 has 689df3fb and e7719115 in turn on a quiet one, with 15 steps
after 8 (200 on the small pencil). They include the terms, which cost nothing by themselves. Only the natural grid in mixed precision meets the aim of 4%.
Double costs more than the shared core had suggested, and four ranks in mixed precision read 22%, though one old run was slower than every new one. The
main job has cuts on all sides, so time that again, with more runs, before anything else is made cheaper.

## Not covered here

- Changes that cancel in a sum, and errors in the stages' arithmetic that leave the step acceptable.
- A tile's sums for the diagnostics, between the sweep and the totals.
- The ghosts of the solve's solution, and a start's whole values before they are split.

## The pairs behind the 5% in the manual

The checks take about 5% of a step. This is a rank's processor time for a step of `millrace bench`, in ms, beside that of a build
with the sums taken out. Each pencil has 96 x 512 x 90 cells of a turbulent channel at Re_tau 1000, with a first cell of 0.3 wall
units. The machines were busy, so compare only the runs of a pair.

| Pencils | Precision | AMD EPYC | Without the checks | With them | Cost in each pair, % |
| --- | --- | --- | --- | --- | --- |
| One | Double | Zen 4 | 223, 204, 196 | 231, 217, 211 | 4, 6, 7 |
| Four | Mixed | Zen 4 | 143, 157, 163, 148 | 159, 155, 170, 156 | 12, -1, 4, 5 |
| 32 | Mixed | Zen 3 | 388, 334, 397 | 392, 355, 422 | 1, 6, 6 |
