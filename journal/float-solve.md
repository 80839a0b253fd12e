# The pressure solve in float

## The problem

Mixed precision holds its fields in float, so the solve must take floats, from the same source as
double. Its messages also had to shrink. A byte sent costs a core of the main job 9.6 ns, so the 0.46
bytes a point of the double solve cost about as much as all its arithmetic.

## The port

Everything that visits each cell is a template, and a group has sixteen wavenumbers in float. The joins
and the corner terms did not become templates: after the product with the modes, the faces are copied to
doubles in groups of eight. That copy is 0.35 bytes a point, and keeps the delicate part in one precision.

We expected trouble from nearly singular low wavenumbers and from the arbitrary constant. There was none.
Elimination already carries the leak and not the diagonal, so no pivot is a difference. With the joins at
19 bits, float passed every test of double at the first try, in units of its own rounding: 1,408 cells in
y, rings of 101 blocks, boxes 2,000 times longer than wide. The constant stays within p's range.

A sum across lanes must have one order at every vector width. Adding the even and the odd lanes of two
vectors, over and over, gives the same tree on all of them, and replaced three special cases.

Two tests misled us. The test of traffic averaged a first solve of NaN, which travels whole, with the real
one. At 48 bits nobody had noticed; at 19 it more than doubled the count. And a test of the gradient failed by
0.007 in a first cell of 4e-5. That was mostly the rounding of p, which no solver can undo, so the test now allows for it.

## How many bits

The step was in double, with only the joins' tolerance changed, so these are its errors alone. Each run took
100 steps from one field: a synthetic start, 150 steps old. The figure is the rms difference from the exact
solve, over that which halving dt makes: in the whole box, and then in the worst plane of the worst component.
That was always v.

| Grid, layout and dt | Half dt | 8 bits | 12 bits | 14 bits |
| --- | --- | --- | --- | --- |
| 48 x 64 x 48, tanh 2.2, Re_tau 170; 9 x 1; 0.015 | 1.2e-6 | 3e-3; 4e-2 | 2e-4; 4e-3 | |
| The same; 4 x 4; 0.015 | 1.2e-6 | | 9e-5; 2e-3 | 3e-5; 5e-4 |
| The same; 4 x 4; 0.06 | 1.5e-4 | | 3e-5; 3e-3 | 9e-6; 6e-4 |
| 96 x 192 x 96, natural, Re_tau 530; 3 x 3; 0.012 | 2.2e-5 | | 2e-5; 5e-3 | 4e-6; 2e-3 |

The reach had four bits more than the step, and the quadrature five; in the first row
both had six. On noise, one rank of 40 x 24 sends 0.148 bytes a point at 19 bits, 0.123 at 16, 0.103 at 14 and 0.089 at 12.

We chose 14. Twelve would save 0.015 bytes a point, a sixtieth of the step's allowance, and would bring v by the
wall within a factor of two of a hundredth.

## Making it lean

All figures are ns a point from `pressure_benchmark`, on one core of a Zen 5 whose other cores were compiling. Each is a phase's
best of 31 solves, typical of three or more runs with the builds in turn. Repeats differ by 10 to 20%, so small gains are uncertain.

The bounds are estimates for float on 96 x 512 x 90, at 3.5 GHz and 25 GB/s. A pass reads 4.7 bytes a point, and most write them too.

| Phase | Bound | By | Double, before | Double | Float, as ported | Float |
| --- | --- | --- | --- | --- | --- | --- |
| transform | 0.38 | Memory | 1.32 | 1.32 | 0.68 | 0.68 |
| traces | 0.19 | Memory | 1.01 | 0.76 | 0.58 | 0.38 |
| modes | 0.20 | Multiply-adds | 0.55 | 0.55 | 0.29 | 0.28 |
| corners, join | | | 0.34 | 0.35 | 0.25 | 0.23 |
| exchange | | | 0.39 | 0.36 | 0.29 | 0.22 |
| sweep | 0.38 | Memory | 0.61 | 0.59 | 0.37 | 0.29 |
| transform back | 0.38 | Memory | 1.44 | 1.30 | 0.81 | 0.70 |
| A lone block of 256 x 128 x 128, in all | | | 4.34 | 3.87 | 2.27 | 1.81 |
| A lone block of 96^3, in all | | | 3.31 | 2.64 | 1.50 | 1.29 |

The sweep beats its bound, so memory is faster than that guess. In a quiet moment the transform took 0.46.

| Change | Gain in float, by itself |
| --- | --- |
| Sweep four wavenumbers in x at a time, so that 0.6 MB stays in the second-level cache, and not 2.5 | Traces 0.56 to 0.47; sweep 0.37 to 0.34. Eight at a time was as good here |
| Unroll those four, and keep the recurrences in registers | Traces 0.46 to 0.37; sweep 0.34 to 0.28. With AVX2 they spill, and the sweep is up to a tenth slower than as ported |
| Transform the ghost cells' jumps 32 planes at a time. They had cost each plane a fourth strip beside its three | Transform back 0.83 to 0.72 |
| On a lone block, put the highest cosine in z where the lowest sine would be. 49 wavenumbers had taken 64 lanes | 1.64 to 1.43 on 96^3, with the first change |
| Round amplitudes by adding 1.5 x 2^52, and join narrow ones in pairs before packing | Exchange 0.28 to 0.21 |

The traces only read, and yet cost more than the sweep. We blamed the cache, but with 32 cells in y the ratio
was the same. They were bound by their stores, which led to the second change.

## What lost

- Prefetching past the caches, into the first level, or half or twice as far; and fetching the next
  slice during substitution. None showed above the noise.
- Radices up to 16, which make 256 and 128 two passes each. Level with AVX-512, and a tenth slower with AVX2.
- Sending whole any group wider than the 51 bits that the quick rounding holds. It added 0.007 bytes a point
  in double, which cost all that the rounding had gained. Such groups now take the slow conversion.

## Not built

Each is estimated at under a twentieth of the solve.

- The sweeps could take wavenumbers k and -k as the transform in x leaves them, which saves one of its seven passes.
- The joins could be vectorised. They are 0.14 ns.
- Few modes die within a cell: only those that cling to a wall, and their products already skip their zeros.

## The tolerances in 0.4.0

| Tolerance, from `surface/tolerance.hpp` | Double | Float |
| --- | --- | --- |
| The fixed-point step of an amplitude, over the sender's typical amplitude | 2^-48 | 2^-14 |
| The decay after which an amplitude is sent no further | 2^-54 | 2^-18 |
| The error of the corners' quadrature | 2^-53 | 2^-17 |
