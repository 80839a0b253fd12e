# A user's maps travel in the case

## The problem

A force or a height map is data on which every step depends. It must reach each worker of each attempt, and outlive crashes, leaders,
branches, packs and kept copies. Results should hold it too.

## Options

| Option | Outcome |
| --- | --- |
| An uploaded dataset, as a start field is | It has no limit on size. But the leader would pin it for the job's life, and repairs, rebuilds, packs, kept copies and exports would each need a new case. Not built |
| A part of each save | The same, until the first save, and it would be written again every few minutes. Not built |
| Only in the stored settings | Six places read a case's text again, and each would have needed the maps beside it. Not built |
| In the case's text, which the client completes | Chosen. No line of the cluster's code changed |

## The limit

A case's maps may hold 65,536 floats, which are 350 kB as text. The coordinators keep that three times for a job: as text, as settings
and in its recipe. A job's sheet has it once. So by arithmetic a relay passes on 350 kB for each worker below it, once in each
attempt. `status --json` has the text, and so carries it too.

That would allow only 40 cells a side, so the client drops each axis in which a map is uniform, and the zeros around the rest. A source
in a box of 256 x 256 x 256 then costs only its own cells.

`data` begins with a checksum of `path`. Otherwise `--set surface.path=...` on a job's own text would have kept the old ground in silence.

A map is given cell for cell, and is never stretched. That makes a wrong shape an error, where a stretched map would have been a wrong flow.

## The kernel

A formula reads a map through `MapLines`, whose rows are padded so that a vector can be loaded from any cell. The moving grid is then
two loads and a blend. Linear weights keep the map's sum the same wherever the grid is.

On 144 x 56 x 48 cells in mixed precision, a force in every cell took 1.47 and 1.63 times the plain processor time, and a quadratic
drag in every cell 2.3 and 2.5 times. The machine was busy. Planes in which a map is 0 cost nothing.

## A false alarm

A force of 50 sin x, which the pressure balances, raised the alarm on the divergence in a still fluid, in mixed precision on four
pencils. That limit took the pressure to be the size of the turbulent energy. It now allows for the maps' forces too.

## Not done

- A factor has no sine of its own, and no column of the diagnostics gives each table's force.
- The start and the grid's speed allow for a map's mean over the volume. That overrates a dense, small drag, which errs towards a slow grid.
- Nothing was timed with a large map on many workers.
