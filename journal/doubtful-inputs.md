# Asking about doubtful inputs

## The problem

Up to 0.5.0, millrace guessed what a file meant, and refused it only if a rule proved the guess wrong. Four known issues were left that no rule could end,
since the right and the wrong input were the same bytes:

- A cropped map and a tile.
- A field in a slow frame, and a sound field on coarse cells.
- Noise, and a frame.
- A post among roughness, and roughness.

Each rule that was added for one side refused something on the other. [The fence](bugs/thin-fence-on-a-footing-is-still-accepted.md) had three sets of thresholds,
and still [refused hills](bugs/hills-on-a-plain-are-refused-as-a-fence.md) with no way to accept them.

## The decision

The burden is turned round. An input passes without a key only if its values leave no doubt that matters. Otherwise it is refused, and the message names the key.
A rule that asks too often now costs one line in a case, so the rules could become simpler. All the doubts of a case's maps come in one message.

A warning was the other option, and tiles had one. It is printed among those of resolution, and the wrong run goes ahead.

## Only new jobs are asked

A stored job's text is read again by `run`, `amend` and `unpack`, and by a start from its field. So reading a case only notes the doubts, and a submission refuses them.

- `tile`, `taper = 0` and `heights = "smooth"` change no setting. A begun run may gain them or not. One that 0.5.0 began, over a rough tile with a cliff, went on to 0.5.0's bits both ways.
- A taper is stored as the heights that it gives, so no solver knows of it.
- **Wrong guess:** that the doubts need not be in the stored form. The coordinator hands a case to its leader in that form, so `plan` and `run` refused a map that `submit` took.

## Maps of heights

These are the questions that were asked of ten maps of each kind. They have 96 x 96 cells and a range of 0.2, under 48 cells with a stretch of 1.5.

| Map | `taper` | `heights` |
| --- | --- | --- |
| Periodic, smoothed by a Gaussian of 6 or 3 cells | 0 | 0 |
| The same, of 1.5 cells | 0 | 2 |
| Of 6 cells, and of 3, cut off by a floor at their mean | 0 | 0, and 1 |
| White noise | 0 | 10 |
| A periodic fractal, with a Hurst exponent of 0.8 | 0 | 0 |
| A crop of a larger fractal, with 0.8 and with 0.5 | 10 | 1, and 10 |
| A crop of a larger smooth map, of 6 and of 3 cells | 10 | 0, and 2 |
| A town of blocks, also where the edge cuts through them | 0 | 0 |
| The same town on an even slope | 10 | 0 |

**Cliffs.** The step across the edge is compared with the three steps on either side. The steepest step of the whole map would hide a slope under a town's walls.
It is a block's side if the line's other upright steps cancel it within 10%, and one of them is half as high, which the risers of a terraced slope are not.
It is a tooth if they all repeat it.

At first any one step of its size made it a block's side, within 25% and then within 10%. A building of that height hid a cliff, and so did the side of any steep hill.
These were asked for `taper`, of ten maps each:

| Map | By one like step | By steps that cancel |
| --- | --- | --- |
| A steep hill on a gentle slope | 1 | 10 |
| A crop, smooth or in terraces; a town on a crop or on a slope | 10 | 10 |
| Blocks of 8 cells and random heights, without gaps, which have no cliff | 10 | 0 |
| The same, of 4 cells | 1 | 3 |
| Periodic ground, smooth, rough or in terraces; towns on it | 0 | 0 |

Of 39 textbook surfaces, such as sinusoids, hills, hemispheres, cubes, bars and dunes, two need a key. Riblets with a spacing of four cells have crests of one.
A hill of Agnesi far off the box's middle has a cliff of 5% of its height.

**The taper** blends each height with that on the opposite edge. Adding a ramp that closes the gap would keep the terrain's detail, but can give negative heights, which would have to be clipped.
Blending with the mirror image would copy hills across the edge. Neither was built. The steepest step that it makes is pi / 4 times the gap, over the taper's cells.

**Blocks.** A point on a block's side is solid, as on a cube's, so all four sides of one cell are closed. A diagonal fence is tight too, since the grid has no flow through a corner.
[Lifting the peaks](bugs/lifted-peaks-raise-the-drag-of-random-ground.md) had done much the same unasked, which was its fault.

Such a point hides half a cell of fluid, which the drag must count. Cubes give it to the open columns beside them. A slot of one cell has none, so blocks spread it over
the plane's open points. In a steady flow every open point passes on the same, so the place does not matter. A map of cubes has the built-in cubes' velocity
within 1e-5 and their drag within 1e-4, and random blocks have their volume within 1e-7.

A thick block without the key stays bilinear, as the manual has always said. It has the same volume, and stops the flow up to its top.

## Frames

A field passes if a parabola through its first three planes meets the walls within 0.5% of the speed, and a cubic within twice that. The cubic is there since
a frame can cancel the parabola's own error. A profile that surely runs past its walls has 0.1%. One that stops short by less than its first rise has 1%:
a sine that was written by hand in a test missed by 0.0036, and 0.5% and 0.6% both refused it.

Noise moves those three planes, so it has two ways of its own to pass. Both need the field to be that noisy at the wall, where real eddies vanish.

| Evidence | Why it is not enough alone |
| --- | --- |
| A parabola that is fitted to all the planes meets the walls | It refused noise that was smooth over 4 and 8 cells of 32 |
| The bulk velocity does not share the miss | Along x it is known only under a flow rate |

The scatter of 4 x 4 patches, which tiled noise defeated, is gone. With white noise of 5% on 16 x 16 cells, a frame of 0.02 along z is now found. The limit was 0.07.

The one-seventh power law is too steep at the wall for any polynomial, so it was refused on every grid. It is now fitted to all the planes, as the parabola is.
Its scatter may be only that of white noise in a plane's mean, since real turbulence is near that law. The exponent is fixed, since a free one would take up most of a frame.

**Cost.** A sound turbulent field on coarse cells needs `wall_velocity` unless a flow rate drives it. That is the same field as one in a slow frame.
Thirteen turbulent flows without a flow rate were stripped to their `u`, `v` and `w`. Two need the key: channels at Re_tau 180 on 24 cells, and on 64 with a stretch of 1.
None does with its own case, and none as a checkpoint of CaNS that 0.5.0 took. Of eight profiles from numpy on five grids, three need it on the two coarsest, and none under a flow rate.

**Left.** Those flows were put in frames from 1% to 50% of their speed, either way along x and z. One of 1% along x mostly passed in one direction. One of 2% passed on 24 cells,
and along z between oscillating walls. None of 3% did. Any rule has such a floor, since a frame only adds a constant.
`scale = 1` still takes a field as it is, without this check: it is the key for a sudden change, and 0.5.0's refusals told users to set it.

## What the readers dropped

Every reader was read for values that did not reach the job.

| Was | Is |
| --- | --- |
| A mean v on a wall was set to 0 | Refused |
| Other v on the walls was set to 0. That on the upper wall was never read | Named in the conversion. Noise that is added to all of v has some, so it is not refused |
| Divergence and a mean v inside were projected out, up to half the bulk velocity | Named, above 1e-4 of the speed |
| A uniform velocity was added for the flow rate | Named, except under a pulsation |
| Scalars that the case lacks, in a file, a checkpoint or a parent | Named in the conversion |
| The flow within new ground was stopped | Likewise |
| A `height` in a file of forces, or any other array in a file of ground | Named in a warning. One file may serve several cases, so it is not refused |
| A lone number with a name such as `drag` | Named likewise. It may be only a note |

No height is clipped: a negative one, or one too near the top, was refused already. `plan` reads no values of a start, so it cannot name the first four.
