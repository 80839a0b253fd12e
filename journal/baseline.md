# The baseline, and the architecture that it fixed

The tag `baseline` is commit 0085065. It is the first millrace that ran a job from end to end, with
`rk3`, `transpose2` or `transpose4`, uncoded halos and direct exchanges. Later versions are measured
against it.

## Its figures

Sixteen separate one-core Zen 5 machines, 1024 x 256 x 256 cells. The tag was set first, because
machines could not be had at that moment, and the same commit was measured afterwards.

| | Layout | s a step | ns a point | Bytes a point |
| --- | --- | --- | --- | --- |
| `baseline`, `millrace bench` | 16 x 1, `transpose2` | 1.82 | 435 | 26.5 |
| `baseline`, a job on the cluster: median | The same | 1.72 | 411 | |
| The same job: mean, with two saves and a restart | | 2.11 | 504 | |
| PowerLLEL, one run | 16 x 1 | 1.61 | 383 | |
| PowerLLEL, three runs | 1 x 16 | 1.71, 2.05, 1.78 | 407 to 488 | |

The job restarted once, after a save, and lost 10 s. I did not keep its history; the same pattern in a
later build was the [recutting of blocks](separate-machines.md#what-failed).

## The architecture

The problem was to fix the seams before any part existed, so that faults, speed and statistics could
be added without rewriting. These options were weighed on paper; only the chosen ones were built.

| Seam | Chosen | Instead of | Why |
| --- | --- | --- | --- |
| Solver and worker | Two processes | One | An attempt ends by a kill, so no code unwinds a half-finished exchange. A save in flight outlives its solver |
| Worker and leader | Each states how things stand | Commands and events | A new leader or a lost message needs no case of its own |
| Solver and storage | Named arrays, read by box | A checkpoint type for each scheme | Saves, snapshots, uploads, statistics and probes share one format, one repair and one reader |
| Snapshots | A save that is kept | A separate output | "Written once" follows from the commit |
| Messages | Eager, from a pool | Posted receives | No deadlock to reason about, for 3 to 5 bytes a point |
| Peers | Row, column and diagonals | Any rank | An assignment grows as the square root of the job |
| Solver's port | Bound once by the worker, and inherited | Chosen by each solver | No round of address exchange before an attempt |

Wrong guesses in those first contracts:

- They assumed that dt must lag to avoid a wait. It need not, and the lag did harm ([step-size.md](step-size.md)).
- They assumed FFTW, and so the GPL. Neither was needed ([fft.md](fft.md)).
- A worker first sent each row once, with a cursor and a timer for resending. Repeating every unlogged
  row in each heartbeat is less code, and cannot lose one.
- A depth limit in the JSON library's event interface looked like enough against hostile CBOR. A test
  crashed it with strings nested in strings, which raise no event. Records are now walked once first.

## The fixes after 0.2.0

[earlier-figures.md](earlier-figures.md#on-one-machine) has the second of two comparisons with 78634f5, at afad54b. The first, at 14d9cbb,
was on a machine whose speed wandered twofold. There 200 steps of the same case took 16.5, 20.6 and 10.6 s before and 16.2, 17.0 and
9.2 s after, and with a save every 10 steps 18.1, 18.1 and 10.8 s before and 15.8, 12.5 and 9.2 s after. A rank in mixed precision sent
515 kB a step before, and 622 kB after.
