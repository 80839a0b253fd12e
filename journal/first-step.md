# The wait for the first step

**The problem.** A `synthetic` start was reported to take as long as 25 to 50 steps, and a restore 13. The aim was to halve both.

`perf` on four ranks of 96 x 512 x 90 in mixed precision, over the set-up and two steps, gave 34% to the eddies' spline and 18% to the kernel's clearing
of new pages. Each of a dozen families of eddies was blended along x for every cell, one value at a time. The start was also made in four temporaries of the
whole block, in double, which are 32 bytes a point beside a solver's 65.

| Change | By itself |
| --- | --- |
| A lattice's layer is blended along x once, when it is first needed. The blends in y and z are then sums of whole rows, in vectors | The spline's samples fell from 5,500 to about 1,000 |
| The disturbance is written straight into the fields, in strips that keep the lattices in the cache, and is split from its mean there | No temporary unless there is a scalar. I could not time it: on the busy machine, clearing fewer pages took 40% *more* samples in the next run |

Making one component at a time would have needed only one temporary, but each component needs two of the three potentials, so it doubles the spline. It was not built.

`benchmarks/solver/first_step.py`, on a quiet 32-core machine, with 384 x 512 x 360 cells in mixed precision and eight threads, in turn:

| Seconds | 689df3fb | e779602d |
| --- | --- | --- |
| From `submit` to the first row | 2.95, 2.22, 2.19 | 1.57, 1.59, 1.63 |
| From `resume` to the next row | 0.70, 0.67, 0.68 | 0.73, 0.75, 0.71 |
| A step | 0.33, 0.26, 0.26 | 0.25, 0.27, 0.28 |

**Neither is halved.** A start takes 0.71 of the time, and a restore 1.08. On that machine they were 8 and 2.6 steps to begin with, so the reported figures were mostly
a virtual machine's slow first touch of pages. What is left of a start is four sweeps with their solves, two to project the field and two to find the first pressure, and
the two steps before a row can be shown. A restore is little more than those two steps. The eigenvectors and the rings' decays, both in long double, are 7% of the set-up's profile.

## A second try

With the step itself cheaper, 30 to 40% of a start's processor time is the kernel's clearing of new pages. Three loops were made quicker, with the same bits. In two profiles of each, out of about 9,000 samples:

| Change | Before | After |
| --- | --- | --- |
| The spline sums four vectors at a time | 897, 746 | 603, 610 |
| The curl, and taking off the means, in vectors | 342, 283 | 211, 201 |
| The means' sums, four lines at a time. **Not kept** | 296, 258 | 454, 434 |

On a 32-core Zen 3 with a busy host, a start then took 2.12 and 2.10 s against 689df3fb's 4.06, 3.46 and 2.98, which is 0.61. A restore took 1.00 and 1.06 against 0.98, 1.00 and 0.84. A third run of the new build
ran out of time. **So both are still missed.** Of a restore's 0.68 s on a smaller grid, the first step with its checks took 0.28 and reading into new pages 0.18. Halving that would need the memory to be ready beforehand.

On the large grid with eight threads, a restore's 0.71 s were 0.04 of set-up, 0.23 of reading, 0.05 of ghosts and 0.32 of the first step with its checks. So that step alone is about half of
0.3.0's whole wait. [Touching the pages beforehand](many-threads.md#what-lost) only moved the time.

More readers do help a solver that has many threads and reads its own disk. Neither change below is made, since neither was tried on reading from other machines, where they would mean more links and more round trips.

| 16 threads, in turn | 6 readers, batches of 4 MB, as now | Batches of 256 KB | 16 readers | Both |
| --- | --- | --- | --- | --- |
| Reading, s | 0.29, 0.20, 0.24 | 0.22, 0.21, 0.25 | 0.15, 0.15, 0.15 | 0.13, 0.12, 0.12 |
| From `resume` to the next row | 0.77, 0.68, 0.72 | 0.66, 0.69, 0.70 | 0.61, 0.59, 0.58 | 0.53, 0.55, 0.53 |
