# Two statistics that were wrong at the wall

## The problem

At Re_tau 590 on a natural grid the dissipation at the wall was 13% above the published value, and a
shorter step changed little. The flatness of v in the first cell was twice that of the field. The
manual blamed the grid for the second, and the tests passed for both. They checked that each budget's
terms add up to its rate of change, and they checked the moments against the same formula.

## The flatness

v's moments were averaged from its faces to the centres, and then divided. On the wall they are all
zero, so the first cell had (m4 / 2) / (m2 / 2)^2, which is twice the face's flatness. The skewness was
1.4 times too large in the same way. Further out the error fades, but stays while the variance grows
as y^4. Ratios are now formed on the faces.

## The dissipation

The statistic was at fault, and not the grid. Summation by parts gives each face's squared slope the
weight of its whole gap. Giving half of that to either cell is exact in the sum, so every budget
closed. But the half of a gap that lies in a cell is half of that cell's height, not half of the gap.
The first two cells of a natural grid differ by a factor of 1.48, which made the first cell's value
12.1% too large. The viscous diffusion had the same error with the other sign. A guess from the grid's
published formula gave 9.5%; the grid's own faces give 12.1%.

Each cell now takes the plain mean of its two faces. The flux in the viscous diffusion is taken on the
face, rather than midway between two centres, which keeps the sum exact.

| Re_tau 585, in 192 x 256 x 192 natural cells over pi by pi / 2, for 3.7 turnovers | First cell, in wall units |
| --- | --- |
| Dissipation, with 0.1.0's weights (12.1% more) | 0.247 |
| Dissipation now | 0.2207 |
| Viscosity times the variance of the vorticity, which must equal it at a wall | 0.2207 |
| Flatness of v, on the first five faces | 46, 45, 44, 42, 39 |

## What would have caught them

A check of sums cannot see an error that moves between terms. `tests/system/textbook.py` now writes
every statistic from its definition in NumPy, and each budget's terms separately. It found no other
error.

## Scalars and forces

Their budgets were written the same way, as the solver's own terms regrouped, and tested against the
measured rate of change with every wall and force at once. That test caught two things.

- The solver weighs u and w by volume where a force on v needs them. The plain mean left 1 to 8% of
  the rate of vv unexplained near a wall.
- With buoyancy, the hydrostatic pressure is thousands of times its fluctuations, and its third and
  fourth moments were lost in rounding. A buoyant flow now finds each plane's mean pressure first,
  which costs one wait in a sample. Scalars are summed about a wall's value for the same reason.

A canopy's mean drag is summed at every sample, and not with the budgets. Otherwise the stress balance
would compare averages over different samples, and the verdict would wait on that noise.
