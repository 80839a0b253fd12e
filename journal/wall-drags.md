# Which drag is a wall's

## The problem

One forest had Re_tau 276 as `[canopy]` and 61 as a map, and an Obukhov length of 108 or 1.3, though the flows were the
same. Only the canopy and the ground were marked as pulling the wall, by their type. A map is the only way to give leaf
area by height, an edge, or trees on a hill, so the real studies got the wrong figures. But a map can also be a screen or
a rotor, whose drag no wall's law scales with.

## Options

None of these was built but the last. They were judged against the maps in `tests/unit/case/wall_drags_test.cpp`.

| Rule | Fails on |
| --- | --- |
| A key, such as `is_surface` | The default is wrong for one kind of user, in silence. One map may hold a forest and a screen |
| Every map's drag counts | A screen or a mapped rotor, which would differ from `[[turbines]]` |
| The planes that have drag, from the wall up to the first that has none | Crowns over bare trunks; trees on a hill; any smooth map, whose tail is never exactly 0 |
| A layer that is nearer to the wall than it is thick | A rotor of 126 m at a hub of 90 m, whose gap is a fifth of its size |
| Connected bodies in three dimensions | A crown without a trunk is no body on the wall, and a screen that stands in a forest is one |
| **Each column's layers, by what they touch and how wide they are** | See below |

By height alone a crown and a rotor cannot be told apart. They differ in that one is a roof and the other is thin along
x, hence the test of width. Layers end at 5% of their peak, so that exponential and Gaussian profiles work. That figure
is a choice, and was not tuned. A drag that fills an open channel and is wide goes to the bed, since `[canopy]` of the
whole depth always did.

The first version went by columns alone, and so lost an orchard: a crown is narrower than its tree is tall, and only one of
its columns has the trunk. Such loose layers now go to a wall if a chain of cells joins them to it. The chain's weakest
cell must have 5% of their drag, or the tails of smooth maps would join a rotor to the trees beneath it.

What the rule still cannot know:

- A lone crown that is narrower than it is high, and has no drag beneath it, is taken for a rotor.
- A rotor that is mapped with a tower of half its drag or more is taken for a tree, and a thin, square crown for a rotor.
- A uniform drag from wall to wall of a closed channel is no wall's: it is a porous medium or a magnetic field, whose halves are alike.
  So [a `[canopy]` that tall is refused](bugs/canopy-that-fills-the-channel.md).
- A map stands still when its wall slides. It still counts, or a sliding of 1e-9 would change the figures, but
  `walls/power` leaves it out.

## Smooth rotors, and forests in several maps

The chain's 5% did not keep a smooth rotor off the trees. One of diameter 0.6, with an edge of 0.03 and a tip four cells
above trees of height 0.1, gave Re_tau 131 in their map and 60 in a map of its own. Its fringe made one layer with the
trees. A lower threshold loses orchards, and splitting layers at shallower valleys leaves the chain to join them again.
So rotors are found first, as bodies in three dimensions (`without_rotors`), and the columns judge what is left. Both
entries now give 60.1. The fringe is what falls away from the core and has twice the drag that lies up- and downstream, so
that it does not run on through the forest.

Each map was also judged alone: a canopy of height 0.8, cut in two at 0.4, had Re_tau 349 for 706. Adding the maps up was
unsafe only while a rotor could pass for a tree. A map that is uniform in y stays out of the sum, or a weak damping of the
whole channel would join a forest to the other wall.

## Why a map and a canopy still differed

Over t = 10 to 30, five seeds gave Re_tau 276, 254, 275, 271 and 274 as a canopy, and 267, 254, 259, 264 and 278 as a map.
That scatter is chaos, but at t = 1 the map's stress was 0.5% lower for every seed. The top cut a cell, where the canopy
gives v's volumes their exact shares and a map has only the mean. With the top on a face, the stresses agreed to 3e-4 at
t = 20, in mixed precision.

A laminar start did differ, as did the default one of a slow Ekman layer: it solved for a canopy, and ignored a map
(Re_tau 47 and 122 over the first steps). It now has the level maps that a wall holds. Other maps keep the start that
stored jobs have.

A held drag had also dropped out of `push_reached`, so a branch just after a forest's factor rose was scaled as if the flow had
slowed at once. The estimate now follows the factor.

## One place

`holders_of` gives each value of a map its holder. `part_held_by` then gives any term's formula for one holder, and the
rows, the statistics and the planes all sum that. The step itself uses the whole map as before, so its bits are the same
for the same settings. A plain channel's step gains only two more numbers in the totals' message.

The estimates treat what a wall holds as a canopy with the same sum and centre of drag. So the frame, the start and the
grid that `plan` asks for are those of the canopy too.

## Jobs of earlier releases

The survey is stored with the case, so an old job has none, and its rows and sums keep their meaning. Changing its rows
in mid-job would have failed the comparison of shown steps, and over ground would have changed its step.

Its sums have all maps and turbines together, by height. Where each height has only one holder, which is so for a plain
forest, `OldDrags` hands the sum back, and the statistics are right on a new export. Otherwise they are withheld.

## The stress by x and z

A plane took the viscous stress on the buried wall: 0.00024 for 0.0083. The solver's formula for the ground's drag has
the pressure's fall across each solid point. Its sum over a column includes the slope along x of the pressure *inside*
the ground, which cancels over the plane but means nothing. Summing by parts leaves the pressure on the surface times the
ground's slope, with the same total. That depends on the pressure's constant, which no rank knows as it records. So
`export` takes out the volume mean times the slope, as it does for p.

The drag along z was first taken on w's faces, half a cell off, since its formula already uses the one layer of ghosts. The
stress over a cube then lacked its symmetry. Only one value lies further out, the next w, and continuity gives that.
