# Validating against Moser, Kim and Mansour

## Choosing the grid

The first plan was 256 x 128 x 160, on the guess that second-order differences would need it to
come within 1.5%. Then the first demo, 96 x 64 x 80 in a box of 2 pi by pi, met every limit. That
was partly luck, since its errors cancel: the finer run is further from the reference.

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

## The other cases

Neither has been averaged. With default settings at 515cfb5, `retau550.toml` ran 480 steps, to
t = 10.6, with Re_tau from 514 to 561. The cells of `retau1000.toml`, in a box of pi / 2 by pi / 4,
ran 824 steps to t = 10, and ended at Re_tau 989. `retau5200.toml` has only been planned.
