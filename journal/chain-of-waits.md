# The chain of waits

## The problem

On 952 one-core machines a step took 0.40 s, and the median machine was busy for 0.15. With almost no work a step still took 0.1 s. So it seemed that
a quarter of the step was spent passing messages along, and the plan was to shorten the chain. **That guess was wrong.** A trace showed that the slowest
machine hardly waits. The chain was left as it is, and the effort went into that machine's own work.

## The chain

For 34 x 28 pencils of 96 x 512 x 90 cells in mixed precision. Messages are counted from the code. Bytes are from a trace of 17 x 6 such pencils.

| Round | Messages a rank | KB a rank | Who passes it on | Can it hold up the rank that is last? |
| --- | --- | --- | --- | --- |
| The halo: four faces and four corners, each in two halves | 16 | 2,020 | Nobody | Only if a neighbour is slow too |
| The join along x: to two pencils on either side | 4 | 186 | | No. Their messages are already there |
| Its second round: the sum of a run of five, to six far pencils | 6 | 6 | The stepping thread of the run's middle | No. The runs that it hears from do not contain it |
| The join along z, likewise | 4 + 5 | 203 | The same | No. The other rows do not depend on it |
| Beside the whole solve, the totals: four hops up a tree, and four down | 2; 21 at the root | 49 | The reading thread | If eight hops outlast its solve |

A step is nine rounds deep, but that counts rounds for machines that all arrive together. The last machine needs an answer to its own message only
in the totals. Eight hops of 1.5 ms are well within its solve of 30 to 50 ms.

## The trace

`bench --trace` records each send, arrival and wait, and `benchmarks/solver/critical_path.py` follows them backwards. The clocks need not agree:
the quickest messages each way give their offsets. These are 171 steps on 102 machines, at "Trace a benchmark's messages, and find the critical path".

| | ms a step |
| --- | --- |
| The step | 265 |
| Not waiting: the median machine; the slowest on average; the slowest of each step | 113; 222; 257 |
| On the critical path: work; the part of that for which the stepping thread had the core | 254; 170 |
| The joins' messages, 1.35 a step | 6 |
| Halos, in one step of ten. Two stalls make most of it | 5 |
| The totals | Never |

On 96 other machines the step took 251 ms, and each step's slowest 249. On 495, with a later build, it took 389 and the slowest 379, where the median machine took 118 and the slowest
on average 292. There 2.5 hops a step were on the path, for 10 ms, and again never the totals. Nothing larger was traced.

On the 102, with pencils of 12 x 48 x 12 it took 33 ms, of which 20 were hops, and the totals were a third of
those. So **a step with no work says little about one with work**: its hops lie end to end, and in a real step they pass while the slowest machine computes.

A small message takes 1.1 ms at the median, 6 at the 99th percentile and 15 at the 99.9th. Half a face, 250 KB, takes 4.8, 18 and 59.

## What was tried on those machines

A trial build changed its behaviour every three steps, so that all variants met the same machines. Each had 27 or 30 steps. The step's own mean scatters by
10 ms, and the median machine's work by about 2.

| ms | The step | The median machine's work | The critical path's messages | With tiny pencils |
| --- | --- | --- | --- | --- |
| As it is | 265 | 110.5 | 10 | 31 |
| A flat tree: one level in x and one in z | 262 | 110.0 | 5 | 33 |
| The stepping thread at `SCHED_IDLE`, so that the tunnel always goes first | 258 | 112.5 | 14 | 37 |
| Spinning while it waits, so that the virtual core never halts | 262 | 112.7 | 9 | 32 |
| One halo message for each neighbour | 274 | 108.3 | 29 | |
| Four | 273 | 113.2 | 3 | |
| Reno, with a least timeout of 20 ms, in a run of its own | 263 | 109.3 | 7 | |

No median hop got shorter. A message costs about 0.2 ms of work, so one for each neighbour would save 1 to 2%. But twice in those 27 steps a corner's
message, then twice its usual size, took 280 and 360 ms while both machines were awake. That happened in none of the other 144, and I did not find the cause.
A second run, on 102 slower machines, had no such stall in 90 steps, and the work fell from 198.0 to 195.5 ms.

A link that works beside the core wants the first half to leave early, though. Between four namespaces at 720 Mbit/s (`slow_links.py`), one message raised the critical path's
messages from 4 ms to 16. So I sent only the corners whole ("Send each corner of a halo in one message"), for an estimated 0.6% of the work.
In 130 steps of that build on 495 machines, one corner again stalled, for 353 ms, which cost 0.7%. Three stalls do not prove that the size is the cause, but no gain
was left to show. **So that was undone, and every neighbour still gets two messages.**

**Stalls of 210 ms are the tunnel's.** About 40 messages took that long at the first large all-to-all of the statistics, in each run, and mostly from the same
machines. Those machines counted as many TCP timeouts, each resending about 16 segments, where our message is two. A shorter timeout on our own sockets
changed nothing. I first blamed a receive window too small for packets of 60,000 bytes, but `ss` showed a window of 1 MB or more in a copy of that pattern on one machine.

| Not built | Why |
| --- | --- |
| Totals that are used a step late, or ride on the joins; x and z at once | All the hops together are 4% of the step |
| Inner tiles while the halo travels, on one core | The slowest machine does not wait for halos |
| Slack between steps | By the recorded work, the slowest mean of 2, 4 or 10 steps is 251, 242 or 235 ms, against 257. On 495 machines it is 359, 343 or 320, against 379. [A late far field](late-far-field.md) gave one step of slack for a tenth more work |

## Slow machines stay slow

I ranked them by the first 30 steps, or by the run before, left some out, and scaled the others' recorded work up to match. This is a model, not a run:

| Per cent of the machines left out | 0 | 2 | 5 | 10 | 15 | 20 |
| --- | --- | --- | --- | --- | --- | --- |
| ms a step on the 102, in the rest of the run | 260 | 241 | 226 | 197 | 206 | 213 |
| In the next run | 259 | 230 | 205 | 206 | 217 | 230 |
| 102 slower machines | 414 | 361 | 331 | 324 | 330 | 348 |
| The 96, ranked by ten steps | 251 | 221 | 228 | 222 | 232 | 246 |
| The 495 | 376 | 317 | 308 | 312 | 324 | 295 |

Only 18 of the 495 were ever the slowest of a step. So on such machines a twentieth to a tenth are best kept as spares. That is worth more than everything else on this page.

## Fewer bytes

The network takes a quarter of a machine's busy time, at about 10 ns a byte. So one bit on every ghost is worth 2% of a step, and may cost at most 35 cycles
for each vector at each end. Only changes that leave the ghosts' values alone were tried. These are the bits for one place on a face across x and one across z, summed
over the layers of u, w and p, in developed flow at Re_tau 1000 with a stretch of 2.4:

| Prediction, fitted by least squares | With a width for each 16 | With adaptive Rice codes |
| --- | --- | --- |
| As it was, and not fitted | 136 | 121 |
| Up to 20 weights, for the whole height | 133 | 119 |
| The same, for each of 16 bands | 123 | 111 |
| With shifts along the line too | 121 | 109 |
| With up to 94 neighbours, the cells just before it in the line among them | 104 | 93 |

The last row cannot be decoded in vectors, and I estimate that Rice codes would cost what they save. The bands were worth having. [On a milder grid](ghost-coding.md) they had gained only 0.1 bit.

| KB of one pencil's halo | Stretch 2.4, step 700 | Another box, step 500 | Stretch 1.3 | Natural, 256 planes | That in double |
| --- | --- | --- | --- | --- | --- |
| Before | 2,076 | 2,148 | 2,096 | 1,270 | 4,847 |
| The sender tunes the fade and the order every 16 planes, on one line | 1,961 | 2,042 | 2,046 | 1,248 | 4,807 |
| On all lines | 1,943 | 2,020 | 2,026 | 1,237 | 4,796 |
| The same, without moving each line's first misses into groups of their own | 1,953 | 2,021 | 2,029 | 1,237 | 4,800 |
| A table by dy / dx, with fourth differences along the line in the core | 1,961 | 2,022 | 2,085 | 1,268 | 4,844 |
| **That table, with third differences** | 1,957 | 2,023 | 2,054 | 1,255 | 4,829 |

The table was fitted to the first field. Tuning took about a tenth more time, and 130 lines; it is in the commit "Let a halo's sender tune its predictors".

I first took the table to cost no time. But four runs in turn on a quiet machine, on 2 x 2 pencils, put decoding at 8.5 to 8.9 ms against 7.8 to 8.6, and the step at 125 to 130 against 119 to 135.
Two things were to blame. These are millions of cycles to encode and to decode one halo, as means of eight runs in turn on a busy Zen 5:

| | AVX2 | AVX-512 |
| --- | --- | --- |
| Before the table | 9.0; 13.3 | 8.5; 12.7 |
| The order chosen inside the loop, and each layer fetching a third of the next plane (another sitting, which began at 9.4; 14.0 and 8.2; 10.7) | 10.2; 16.1 | 8.6; 12.2 |
| A loop for each order | 9.4; 15.3 | 9.0; 15.1 |
| That, with the fetches spread among the stores | 9.9; 15.5 | 9.1; 14.2 |
| **A loop for each order, and a fetch with every store, as before** | 9.6; 13.7 | 8.8; 13.4 |

So the table costs about 0.3 ms a step, and saves an estimated 1.2 ms of the tunnel's time. On one machine it is a loss of a quarter of a per cent.

## The solve

The joins' amplitudes had a packer of their own, in scalar code. They now use the halos' bit streams. For one rank of 34 x 28, by `pressure_benchmark --alone`, twice in turn on a busy machine:

| The exchange, in ns a point | Before | Now |
| --- | --- | --- |
| Float | 0.38, 0.38 | 0.18, 0.21 |
| Float, with AVX2 | 0.38, 0.36 | 0.24, 0.21 |
| Double | 0.61, 0.59 | 0.31, 0.31 |

On the quiet machine above, whole steps showed no gain: the phase took 1.0 ms before, and 1.0 to 1.1 after. I do not know why.

The passes were left alone. This is the median of 96 one-core machines, in mixed precision:

| ms | Measured | Floor | By |
| --- | --- | --- | --- |
| The transform; back | 3.5; 3.6 | 1.7 each | Reading and writing 21 MB at 25 GB/s |
| The traces | 2.0 | 0.8 | Reading it |
| The sweep | 1.7 | 1.7 | Reading and writing it |
| The modes | 1.3 | 0.9 | Multiply-adds |
| Corners; joins; the exchange | 0.5; 1.1; 3.2 | | |

That is 17 ms of a busy time of 132, so reaching those floors would gain 4% of a step. The profile is flat. I estimate that summing the spectrum's bits inside the transforms would
save 0.4% of a step, vectorising the joins 0.5%, and moving ghosts across x by transposes 0.4%. None was built.

With the new packer, mixed precision kept its bits on 2 x 2 and 16 x 3 pencils. Double did not: a few very large amplitudes used to take their whole group along unrounded.

## Turbines

A farm's step waited for the sum over its discs, and only then decoded its halo. It now decodes while the sum travels, and the bits are the same. On the median
machine decoding takes 9 ms, and on the slowest 21, against about 10 for eight hops. That has not been timed on separate machines. The sum
could ride with the totals only by being [a step late, or unprojected](turbines.md), and either would change the thrust.

## The messages of a step in 0.4.0

| Round | With | Messages that a one-thread rank of 34 x 28 sends |
| --- | --- | --- |
| The halo | Its eight neighbours. Each gets two halves, so that the first travels while the second is made | 16 |
| The join along x, then along z | Its two rings. A long ring takes two rounds | 10 and 9 |
| The step's sums, which travel during the whole pressure solve | That tree | 2 on average |
