# What freezes cost

## The problem

Every machine freezes for 200 ms at random. At 10 freezes a second over a job, two machines are
frozen at any moment, so nearly every wait that involves many machines finds one. The aim was to lose
at most 1.3 times a floor at 2 freezes a second, and 1.6 times at 10.

The first floor written here had a single global wait, and gave 258 ms a step for 48 machines, a 0.5 s
step and 10 freezes a second. The floor that the aim refers to also waits for three halos, and gives
434 ms. `benchmarks/hiccups/floor.py` is the second. It assumes no overlap, so code that sends early
can beat it.

## Real processes, nine ranks

Nine network namespaces limited to 800 Mbit/s, `millrace bench` on 3 x 3 for 30 s, frozen by
`freeze.py`, at commit 2c2af84. The grids were chosen for similar step times: 2.1 million points a rank
for the default methods, 0.2 million for the textbook's. The machine was busy, and more so in the
second runs.

| Methods | ms a step | Loss at 2 a second, and over the floor | At 10 a second | Efficiency at 10 |
| --- | --- | --- | --- | --- |
| `rk3-one-solve`, `surface` | 216 | 114 ms, 1.20 | 602 ms, 1.30 | 26% |
| | 325 | 88 ms, 0.65 | 563 ms, 0.99 | 37% |
| `rk3`, `transpose4`, direct | 249 | 101 ms, 0.94 | 779 ms, 1.57 | 24% |
| | 264 | 120 ms, 1.05 | 791 ms, 1.55 | 25% |

Nine ranks are too few to tell designs apart: each is frozen a fifth of the time, and a row is three
machines. More could not be timed on this machine.

## A replay, 48 and 128 ranks

So `hiccup_model` records the real code's sends, waits and shares of arithmetic in one step, and replays
them in simulated time on machines with a 90 MB/s link that uses half of the core. **These figures are
modelled.** The machines are all alike, and messages are taken in the recorded order.

| Methods, ns a point assumed | Layout | Million points a rank | ms a step | Freezes a second | Loss, ms | Over the floor | Efficiency |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Textbook, 75 | 4 x 12 | 0.25 | 398 | 2 | 146 | 1.09 | 73% |
| | | | | 10 | 761 | 1.91 | 34% |
| Textbook, 75 | 4 x 12 | 4 | 5,428 | 10 | 787 | | 87% |
| Default, 50 | 4 x 12 | 4 | 362 | 2 | 116 | 0.91 | 76% |
| | | | | 10 | 412 | 1.07 | 47% |
| Default, 50 | 4 x 12 | 25 | 2,124 | 2 | 229 | 0.65 | 90% |
| | | | | 10 | 599 | 0.76 | 78% |
| Default, 50 | 8 x 16 | 4 | 369 | 3.3 | 159 | 0.94 | 70% |

The failure, an efficiency under half, appears at equal step time. At equal block size the textbook
looks the *more* efficient, only because its step is 15 times as long. Efficiency rewards slowness;
the loss a step is the figure to watch.

A first try at 16 x 62 shortened the recorded lines to 32 cells to fit in memory, and gave a loss of a
quarter of the floor. It was thrown away: with so few wavenumbers most rows own none, and presumably
had time to spare. The model now keeps 256, and cannot reach 1,000 ranks on this machine.

## Which wait to attack

The replay can let one wait pass without its message. Of the 412 ms lost at 10 a second:

| Wait | ms that would be saved |
| --- | --- |
| The surface solve's exchange along the row | 69 |
| The velocity's halo after the correction | 41 |
| The halos of stages 1 and 2 | 37, 36 |
| The two exchanges in the column | 22, 20 |
| The halos of stage 3 and of the pressure | 12, 15 |
| The reductions for plane means and for dt | 1, 0 |

The reductions cost nothing, because they pass through the mesh's thread while the solve goes on. No
other wait is worth more than a sixth. One deep halo in place of those of stages 1 and 2 could save
at most about 73 ms under this very heavy rate and 9 ms at 2 a second, for a quarter more halo bytes in
every step. Having two machines solve each reduced system could take part of the 111 ms in the solve,
and would double the faces sent. Neither was built for the sake of hiccups.
