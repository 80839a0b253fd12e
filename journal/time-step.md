# The stages, and where they keep their data

## The problem

A block may hold eight arrays. Wray's low-storage scheme needs a velocity and a running sum, and its
first two stages must write the velocity that their own stencil is reading. That means rolling
planes, and a snapshot of every edge between two tiles or threads. It also fixes the order of the
sweep, while overlapping the halos needs a block's edges computed first. With strips four lines wide,
as long lines need, the snapshots alone would be half a field.

## Options

| Option | Arrays | Verdict |
| --- | --- | --- |
| Wray, three velocities | 11 | 88 bytes a point before ghosts and saves: too many |
| Wray in place, with rolling planes and edge snapshots | 8 and snapshots | Designed, not built |
| A three-term recurrence, next = a now + b older + c h F(now) | 8 | Built |

In a three-term recurrence `next` overwrites `older`, which is read only at the cell itself. Tiles
are then independent, in any order. Third order leaves one free parameter, which is Williamson's
family: 6 c3 (c3 - c2)(1 - c2) = (2 - 3 c2)(3 c3 - 1). The member c2 = 1/4, c3 = 2/3 has Wray's
weights (1/4, 0, 3/4), and the same product a32 c2. So for linear terms, pressure errors included, its
U2 and U3 are Wray's, and what was known of the one-solve scheme's stability carries over. It also
writes three arrays fewer a step.

Spalart, Moser and Rogers's implicit weights do not fit these nodes. With L applied only to `now` and
`next`, second order forces a negative diagonal. Applying it to `older` too leaves four free weights.
A search of 7,680 simple fractions kept those that are stable for any stiffness, alongside advection
up to 1.72 and the recurrence of the extrapolated pressure (4,298 of them).

| Weights | Factor on the stiffest mode | Largest error of a step, for h lambda down to -3 |
| --- | --- | --- |
| Spalart-Moser-Rogers | 0.47 | 0.033 |
| The most accurate found | 0.80 | 0.019 |
| Chosen: diagonal 1/6, 1/6, 5/24 | 0.24 | 0.024 |

## Mistakes that tests or users found

- **A band that ends exactly at a cut.** The correction from a joint at the block's other end changed
  a plane that had already left as a halo. The seeded sweep of thin blocks found it (errors of 1e-5
  in 2 of 60 layouts). That plane now leaves late.
- **The first pressure.** It was the instantaneous one, from the rate of change. On very fine walls
  the projected start has slip, that rate is huge, and `stretch = 7` blew up at step 2. Two trials of
  the first stage give the same pressure without a band, and a bounded one with it.
- **The flow rate's shift was slip.** A uniform shift after the implicit solve is tiny, but the wall
  stress divides it by the first cell's height. Re_tau at Re_b 2800 on 16 x 64 x 16, `rk3-one-solve`,
  over times 100 to 200:

  | `stretch` | Uniform shift | Weighted by the band's response |
  | --- | --- | --- |
  | 5 | 152 to 174 | 175 to 182 |
  | 6 | 115 to 146 | 175 to 178 |
  | 8 | 1,800 to 3,100 | 173 to 180 |

  It came to light only because the test for the first pressure also bounded Re_tau.
