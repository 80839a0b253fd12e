# Statistics on upright pencils

## The problem

With pencils that were whole in x, a plane belonged to one row of ranks, and the row's first rank
kept its averages. On upright pencils every plane crosses every block. So each sum is job-wide, and
spectra need a transposition in x as well as in z. Users also wanted spectra at every height,
two-dimensional spectra, densities and quadrants. The budget was 3% of a step on 960 one-core
machines, where a block is 96 x 512 x 90, a byte sent costs 7 ns, a message 0.14 ms and a step 0.25 s.

## Where the sums go

The options were compared on paper, with those costs. Only the last was built.

| Option | Why not, or why |
| --- | --- |
| One tree, with rank 0 keeping everything | The moments alone would do: 20 children of 70 kB, or 0.4% on the root. But a window of spectra at every height is 61 MB, and one rank would keep and save a gigabyte |
| Accumulate in each block, and reduce at saves | Budgets and the moments of p are taken about each instant's plane mean, which is not linear. Bits would depend on when saves happen, unless every rank stored its own parts, and then another layout could not resume them |
| Each height has one keeper; parts are summed along x, then along z | Every rank sends and receives about the same. A keeper has all of a height's sums, so the nonlinear step stays local. A restore reads one or two shards |

Arrays are stored by height, as 0.1.0's were, so its three arrays needed no migration. Only their
weights moved, from members of each window to a list for each named statistic. That list also says
what a save holds: a statistic that it lacks has no weight, and begins when the run resumes.

Parts travel as (statistic, height, offset, values). A dense row for every height would be 14 bytes
a point on each rank, nearly all zeros.

A sample makes one hop after each step, five in all. A save hurries the same hops, so it changes no
bit. One wait remains. Quadrants and densities need the plane's mean before they can be summed, so a
costly sample reduces the means while it sums the budgets.

## Spectra at every height

Transposing four fields both ways is 64 bytes a point, or eight steps' time. Within the budget that
is one whole sample in 550 steps, with buffers of a third of the solver's memory.

- Some heights at each sample would leave short runs with gaps, and make the picture ragged in y.
- Some lines at every height keeps it smooth, and loses little. Neighbouring lines share their large
  eddies, while samples 80 steps apart do not share their small ones.

So each costly sample takes one line in up to 64, at a moving offset. The spectra at the chosen
heights still take every line, since the manual promises that they sum to the variances.

Giving each chosen plane to one rank in line would load three ranks in 40 with 14 MB a sample, or 4%.
Their lines are dealt out evenly instead. Two-dimensional spectra reuse those modes in x and pass
them on twice, by wavenumber. A whole one is 66 MB for each height and slot at 4 billion points, so
modes beyond 32 are summed in bands; it is then 0.3 MB.

## Measured

`sampling_at_scale 3840 512 216 48 2` runs the real sampler on 96 threads. For each step, over a
cycle of 80, with one line in 13 (x) and 32 (z):

| | Median rank | Busiest |
| --- | --- | --- |
| Processor time, ms | 1.76 | 1.87 |
| kB sent | 414 | 469 |
| kB received | 409 | 545 |
| Messages | 6.9 | 7.5 |

On 96 one-core machines the same case seemed to cost 29 ms a step on the last rank to arrive, and
the first guess was that some ranks did more. They do not. The 27 timed steps held the one costly
sample of a cycle, which took 0.39 s with its hops and its first touch of the buffers. The others
took 25 ms, so a whole cycle is 7 ms a step. A third of the costly sample was the spectrogram's
lines, so there are now fewer.

With those, `sampling_at_scale 3840 512 720 40 8` has the main job's blocks on 320 ranks. The median
rank takes 1.8 ms, 331 kB and 7.2 messages a step, and the busiest 2.1 ms, 400 kB and 8.1. At the
costs above that is 5.1 and 6.0 ms, or 2.0 and 2.4% of the step, and 0.075 bytes a point.

## Short lines

Lines are now about 96 cells, so storing eleven vectors of sums after each line mattered, and so did
a scalar loop over up to seven last cells. Sums now stay in registers for eight lines. The last
vector of a line is summed whole into parts of its own, and the lanes past the end are ignored when
the parts are added. No mask is needed.

## Planes that stand still

Blocks move with the frame, through a plane across x or a probe. Keeping each record where it was
read needs no message. But a plane dwells in one block for a hundred steps, and 43 records would
fill that block's buffer and force a save. So a plane's keepers are fixed, and are all the ranks in
line, each with a few heights. A cubic can straddle two blocks and there is only one layer of
ghosts, so each block sends its own nodes' part. The stored arrays are then those of 0.1.0.

For even spacing in time, shortening steps to land on the times would let an output change the flow.
Storing both neighbouring steps would double the size. The earlier step's values are held in memory
instead, and read again from the restored field after a restart, so saves hold nothing new.
