# Validating against Moser, Kim and Mansour

## Choosing the grid

The first plan was 256 x 128 x 160, on the guess that second-order differences would need it to
come within 1.5%. Then the first demo, 96 x 64 x 80 in a box of 2 pi by pi, met every limit. That
was partly luck: the finer and longer run is further from the reference.

| Run | dx+, dz+ | Averaged | Re_tau | Worst U | Peak u' |
| --- | --- | --- | --- | --- | --- |
| First demo, `rk3`, Re_b 2800 | 11.8, 7.1 | 250 | +0.08% | +0.55% | +0.95% |
| 192 x 128 x 128, one solve, from a regridded field (efa0235) | 11.7, 5.8 | 445 | -0.75% | +1.2% | +0.75% |
| The same, from the built-in start (55f471f) | 11.7, 5.8 | 1000 | -0.81% | +1.2% | +1.1% |

The larger grid would have taken two hours on the busy machine at hand, so the case has the smaller.

## What the run found

With `rk3-one-solve`, the case blew up at step 59, during the start's rolls, where `rk3` passed.
The step's controller was changed for it (515cfb5). An earlier run had seemed to show that a finer
grid survived, but its build still ignored the scheme's setting: two "different" schemes that
reached exactly the same time after 120 steps gave that away.

The same case ran on a second machine, with another build and thread count, and was stopped and
resumed once. The first 12,000 lines of its diagnostics were the same to the byte.

## What is not explained

The pressure, the smaller budgets and the wall's skewness of v differ from the reference by more
than the limits' figures do. To see whether the grid is the cause, a box of pi by pi / 2 was run
at 11.7 by 5.8 and at 4.4 by 2.9 wall units, for 170 time units each. The skewness rose from 0.0 to
0.7, the right way. But the peak dissipation of vv was 0.0130 and 0.0129, against 0.0149 in the full
box and 0.0167 in the reference: so small a box matters more than the grid, and the test decides
nothing. A finer run in the full box would.

## The other cases

Neither has been averaged. With default settings at 515cfb5, `retau550.toml` ran 480 steps, to
t = 10.6, with Re_tau from 514 to 561. The cells of `retau1000.toml`, in a box of pi / 2 by pi / 4,
ran 824 steps to t = 10, and ended at Re_tau 989. `retau5200.toml` has only been planned.
