# A start that is already like turbulence

## The problem

Speeds should be compared in developed turbulence, but no file can be had for 4 billion points, and
users at high Reynolds numbers do not want to pay for a transition. I first measured how far the
`turbulent` start is from a developed field, at Re_b 2800 on 256 x 128 x 128 cells, `stretch = 1.3`.

| Steps 100 to 200 | dt | Re_tau | Turbulent energy | Dissipation |
| --- | --- | --- | --- | --- |
| A developed field | 0.070 | 172 | 0.0075 | 0.0039 |
| `turbulent` | 0.031 | 127 | 0.059 | 0.0059 |
| `synthetic` | 0.071 | 172 | 0.0062 | 0.0036 |

Energy in octaves of kx at y+ = 15, from the longest waves, in wall units:

| | 1 | 2-3 | 4-7 | 8-15 | 16-31 | 32-63 | 64-127 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| A developed field | 1.7 | 2.1 | 1.4 | 0.73 | 0.19 | 0.022 | 0.0013 |
| `turbulent` | 3e-6 | 0.41 | 0.45 | 3e-5 | 6e-5 | 1e-4 | 2e-4 |
| `synthetic` | 1.3 | 1.4 | 1.4 | 0.85 | 0.39 | 0.078 | 0.0041 |

At Re_b 20,000 the `turbulent` start is nearer, since it has a turbulent profile, but its step was
25% short for 300 steps.

I expected the coded halos to shrink much more on a smooth field. They do not: the low bits of a
double are random either way. On 2 x 2 pencils a step sent 3.65 MB from `turbulent`, 3.78 MB from
`synthetic`, and 3.73 MB 200 steps later. So earlier timings had the right cost and the wrong dt.

## Options

| Option | Verdict |
| --- | --- |
| Tile a small developed field | Needs a file, and stays periodic until round-off breaks it. Not built |
| Random Fourier modes | A full spectrum needs a transform across blocks, or thousands of modes a cell. Not built |
| The curl of splines through random lattices, one an octave | Local, exactly divergence-free, 60 to 90 ns a point on a busy machine. Built |

A new `kind` was added, so that a case which says `turbulent` keeps its field.

Isotropic eddies carry no shear stress. Adding a part of the potential's x component to its y
component makes u oppose v and keeps the divergence at zero.

Twelve constants were fitted by least squares to the stresses, dissipation and gradients of two of our
own fields, at Re_tau 180 and, in a narrow box, 1000; the latter's shear stress was replaced by the
straight line's. Fitting the eddies' lengths as well failed to converge, since a lattice has a whole
number of points, so two pairs were tried and the better kept.

## What it does not do

It is Gaussian, so it has no thin vortices at first; the step is up to 25% longer than later for 20 to 60
steps. The outer flow needs the usual eddy turnovers before statistics begin.

## The step and the cells' height

With the start in hand it was cheap to see what sets dt. It is v/dy in the buffer layer. At Re_b
20,000 with dx+ 6.3, dz+ 4.7 and 500 cells in y:

| `stretch` | Cells in x and z | dt |
| --- | --- | --- |
| 1.6 | 128 x 96 | 0.0103 |
| 1.6 | 256 x 256 | 0.0080 |
| 2.0 | 160 x 120 | 0.0074 |

The step follows the worst cell, so a larger box has a shorter one. `"natural"` stretching has thick
cells there: at Re_tau 550 it gave 0.026, where `stretch = 2.2` gave 0.0145.

## Figures that left the manual

The table compares three starts in
the box of `retau180.toml`, at `re_bulk = 2800` on 256 x 128 x 128 cells with `stretch = 1.3`. Each row is the mean of
the diagnostics from step 100 to step 200.

| Start | dt | Re_tau | Turbulent energy | Dissipation |
| --- | --- | --- | --- | --- |
| A developed field | 0.047 | 177 | 0.0072 | 0.0040 |
| `synthetic` | 0.047 | 174 | 0.0058 | 0.0036 |
| `turbulent` | 0.039 | 140 | 0.062 | 0.0071 |
