# Recording a box that stands still

## The problem

A plane had no range or stride: one plane of `cases/retau1000.toml` at every second step took 4.2 TB. A range is fixed to the walls, and the grid moves through it.

## The options

Only the last was built.

| Option | Outcome |
| --- | --- |
| Store whole lines, and shift them by Fourier series in the export, as an aligned plane does | Exact, but a range or stride in x would save nothing on the workers' disks |
| Each pencil keeps what it passes over | The pieces of a dataset would change with each record, so manifests would grow with the records |
| Keepers by height, as for a plane across x | Every pencil in a line would send to every other |
| Keepers by x and then height, to which passing pencils send their parts of a cubic | Chosen. A wide box needs two messages from each pencil, and a narrow one still spreads over the line |

The cubic is the probes', and weakens a wave of four cells by up to 12%. A longer stencil would need no more messages.

A box is a plane with no normal, so the leader, the numbering of files and the growth in place needed nothing new.

Gradients are formed on the moving grid before the cubic, so that a stride does not coarsen them. A pencil has one layer of ghosts, which gives
the gradient at a cell's centre and on its faces, but not at the next centre. So a plane interpolates between centre and face, and the derivative across the face follows from continuity.

The wall's stress was first taken to sit at the centres. `test_boxes.py` found its components 10% and 50% from NumPy's: they sit on the faces, with u and w.

## Left

The seconds that `plan` charges for a recorded value are estimates, and have not been fitted to runs. A film's XDMF file is written anew with each addition.
It picks records by hyperslabs. VTK's first XDMF reader gave the file's values; its Xdmf3 reader gave the mesh and the times, but no arrays.
