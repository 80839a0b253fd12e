# Solid ground

## The problem

Resolved roughness needs no slip on a surface that cuts the cells. A canopy is no stand-in: with a drag of 10,000 it shortened the step
eightfold, and it is first order. The ground must also live with one projection a step, whose pressure is extrapolated.

## The surface

A point beside the surface gets the damping nu (1 / delta - 1 / distance) / width from each side that is cut, where delta is its true
distance from the surface. That is a ghost value on a straight line through 0, so it is second order and changes only the diagonal. A
solid point has a huge rate. Both go into the implicit solve along y, which already had vectors with pivots of their own.

Dividing by 1 + dt rate before or after that solve would have left the kernel alone. In the band it has the wrong steady state, so it was not built.

A laminar channel over a floor at 0.3 missed its bulk velocity by 2.3e-3, 9.7e-4 and 1.4e-4 on 16, 32 and 64 cells. The factor depends on
where the floor cuts its cell, so the test bounds the error by 0.3 dy².

## The pressure in the ground

**First guess: only the drift matters.** A solid point ignores the pressure, so nothing corrects it there, and extrapolation sums any error
twice. So I let the ground seep, by -0.11 dt grad p. A turbulent channel over a sinusoid ran 48 turnovers with that. Cubes blew up after 212
steps. It is the commit "Lay solid ground and a user's own forces in the flow".

The cause is the flow that a projection lets into the ground. The next step takes it out, and that makes divergence again. Take a mode of
the pressure that has the share m of its gradient's energy in the fluid. Without seepage it grows by z in a step, where

```text
m z³ + (1 - m) (z - 1)³ = 0.
```

That is stable only for m above 1/2. A smooth surface has m near 1/2, but a corner or a slot has less.

| Cure | By that analysis | Outcome |
| --- | --- | --- |
| More seepage of p | It needs over 0.2 dt | With a margin, about 2% of the flow's speed through a cube of ten cells. Not built |
| No extrapolation | Stable for every m | It costs an order in time in the whole box. Not built |
| Seepage of b times p's *change* in a step | The last factor becomes (z - 1)² (z - 1 + b), which needs b over 1/2 | Chosen, with b = 0.8 |

That term has no mean, and is second order. The seepage of p itself could then fall to 0.015 dt. In the band, the pressure's viscous
term magnifies the correction, so v's seepage is cut there. Ground of random columns settles on four kinds of cells, in both schemes.

A start is stopped in the ground and projected, 30 times over. Otherwise its first pressure would hold that impulse.

## The drag

The rate times the velocity is no measure in a solid point, where it is a huge number times rounding. The stage's own force would be
exact, but a row must have the same bits when it is measured without a stage, as it is before a save. So the force is a formula of the
state: a solid point takes the momentum that flows to it, and the pressure's. As a `Term`, it then gave the work, the stress and the budgets.

Counting whole cells would make a flat floor's drag first order. Each column's lowest point therefore also stands for the fluid between its
cell and the surface. The floor's stress was then right to 1e-9. In a steady flow over cubes the drag is within 0.1% of the drive.

Cubes, rotation and turbines needed more: see [bugs/drag-of-cubes.md](bugs/drag-of-cubes.md).

## The cost

With ground in 18 of 56 planes of 144 x 48 cells, in mixed precision, profiles of 300 steps had 1.33 times the samples of a smooth grid
at rest, the start included. The median step was 1.24 times as long. Holding, the solve and the drag took a third of that each. The machine was busy.
After a division in each read of a map became two products, three pairs of runs gave 0.99, 1.25 and 1.32 in processor time for a step.

## Turbulence

docs/validation-flows.md has the sinusoid. With the first seepage, which was seven times as strong, two seeds of 40 turnovers gave
3.43 ± 0.13 and 3.34 ± 0.16 at y+ = 54. Against the plain logarithmic law they gave only 2.9, since at Re_tau 180 the smooth twin
is itself 0.49 above that. So `walls/roughness_function` has a term for low Reynolds numbers.

A second look found no fault in the definition: h / k is 18, k+ is 10, and the friction is that of the mean depth. The study's grid was run for longer:

| Wall | Step | Averaged time | U+ at y+ = 54 |
| --- | --- | --- | --- |
| Smooth | Its own, about 0.0034 | 392 | 15.78 ± 0.05 |
| Smooth, two seeds | 0.0015 | 102 each | 15.71 ± 0.06 and 15.64 ± 0.08 |
| Sinusoid | Its own, about 0.0012 | 152 | 12.39 ± 0.06 |
| Sinusoid | 0.0005 | 65 | 12.22 ± 0.08 |

With their own steps the difference is 3.39 ± 0.08, and 3.62 at y+ = 30. The step's effect on the sinusoid is under two standard errors.
`walls/roughness_function` gave only 3.11 ± 0.06, since this narrow box's smooth flow is 0.26 faster than the law that stands for it.

That figure was checked again, and is right by its definition. At y+ = 54 the law gives 15.53, and 15.53 - 12.39 is 3.14. Moser, Kim and Mansour have 15.51 there,
so it is the twin that departs from a smooth channel, by 1.7%. At 0.3 of the half-height the law is also within 0.03 of Lee and Moser's channels at 2000 and 5200.
At y+ = 30 to 100, where a narrow box takes it, it is up to 0.2 too high. A twin cancels such errors of the box and the grid, and the law cannot. Nothing was changed.

## Does the seepage's error vanish?

The steady flow of `SolidGround.TakesTheDrive...`, whose map has four cells in a period, was run with shorter steps.

| Step | Error of the stress | Stress balance | Residual of k | Bulk velocity |
| --- | --- | --- | --- | --- |
| 0.04 | 7.7e-5 | 5.8e-4 | 9.5e-4 | 0.8491 |
| 0.01 | 3.5e-4 | 4.9e-4 | 1.8e-3 | 0.8441 |
| 0.0025 | 1.2e-4 | 1.6e-4 | 6.1e-4 | 0.8413 |
| 0.000625 | 3.2e-5 | 4.0e-5 | 1.5e-4 | 0.8404 |

So it does, at first order, though only once the step is short.

## Not done

- Scalars. A value on the surface would take the same rates, but a flux needs the cut faces' areas.
- A finer surface than the points can see, such as a riblet's tip between two of them, is ignored.
- Spectra of p, local averages of p and the lower wall's shear densities include the ground.
