# The least halo traffic

## The problem

On the test machines a byte sent costs about 11 ns, and a whole step's arithmetic 30 to 40 ns a
point. Once the pressure solve sends only faces, halos are most of the bytes. The unit below is a
plane: one component on one side of a cut. On 64 x 64 pencils, a raw plane for each cut is 0.25 bytes
a point.

## How many planes

| Design for `rk3-one-solve` | Planes | Neighbour waits | State |
| --- | --- | --- | --- |
| Every field, both ways, whenever it changes | 26 | 5 | Counted |
| Only what is read: 6 + 6, then 1 for the divergence, 1 for the gradient, and 6 | 20 | 5 | Built |
| U3 both ways during the solve, ghosts corrected locally | 20 | 4 | Counted |
| One deep exchange: three layers of u, v, w and p, and 2 as above | 26 | 3 | Counted |
| As built, with normal velocities from continuity | 18 | 5 | Counted |

The two pressures never travel. Their ghosts are updated from the ghost of the solve's result by the
owner's own formula, and so have its bits. Corners come by way of the neighbour in z, so a rank
talks to four neighbours rather than six.

The deep exchange was not built. It cannot serve a band that crosses blocks, which real grids have,
and its six more planes cost about 13 ns a point. In a model of blocking phases under 200 ms freezes,
its two fewer waits cut the time lost by 5% (48 machines, 2 freezes a second) to 14% (10 a second).
Computing a block's edges first gives each stage's exchange some slack for no bytes.

Continuity gives the normal ghost only to round-off, not with its owner's bits. It would save 4 ns a
point, and make the divergence of the edge cells zero by definition.

## How many bits

Predictors were tried on consecutive stages of a Re_tau 180 run (dx+ 9, dz+ 5). Figures are bits a
value for U1, with one width for each eight cells and its header.

| Reference in time | Alone | And extrapolated from two lines before, in y / in z | And along x too |
| --- | --- | --- | --- |
| None | 63.8 | 53.6 / 54.2 | 51.6 / 51.9 |
| The stage before | 50.9 | **48.1 / 48.7** | 47.4 / 47.7 |
| Extrapolated from two stages | 46.7 | 44.6 / 45.0 | 44.4 / 44.7 |

U2 and the corrected velocity take 0.5 to 2 bits more. The bold entry was built. The stage before is
already in both ends' arrays, so it needs no memory and no state, and lines are independent along x,
so both directions vectorise. A second level in time would save 2 to 3 bits, about 2 ns a point, for
3 more bytes a point of memory, which the limit of 110 does not have. A width for each value is 3 bits
tighter, and its header takes them back. I had expected differences along x, the smoothest direction,
to matter most; after a difference in time they add under one bit.

## The band's joints

The planes that join two blocks' tridiagonal solves take the place of that stage's halo in y, so a
band that crosses a cut sends nothing more. Plain PDD drops the influence that passes right through a
block. Its size, for the second block from the wall at the longest step:

| Grid | Band, cells | Blocks of 64 | 32 | 16 | 8 | 4 |
| --- | --- | --- | --- | --- | --- | --- |
| Re_tau 550, ny 256, stretch 2.6 | 59 | 0 | 0 | 3e-7 | 7e-3 | 0.1 |
| Re_tau 1000, ny 512, stretch 2.6 | 117 | 0 | 1e-13 | 6e-5 | 0.02 | 0.1 |
| Re_tau 1000, ny 512, stretch 3 | 129 | 9e-46 | 7e-9 | 3e-3 | 0.06 | 0.2 |

So PDD is exact for blocks of 64, and wrong for the thin blocks of a many-core machine. Each joint
therefore lists the planes that reach it above 2^-56, and only those travel. With blocks of 64 that is
PDD, and each joint moves 6 planes a stage. A full gather among the K joints of a wall would send
every plane to all K other blocks.
