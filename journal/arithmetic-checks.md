# Checking a processor's arithmetic

## The problem

[Checksums](memory-checks.md) see memory, and not a processor that computes slightly wrongly. On 200 separate machines the median one waited
for over half of each step, mostly in the pressure's join. The aim was to use that time, and to cost the slowest machine under 1%.

## The options

| Option | Verdict |
| --- | --- |
| Tiles again, at another vector width | The first plan, and not built. Below AVX2 every fused multiply-add is a call to the library, and the machines that we measure on have only AVX2. Between 512 and 256 bits, half the cells keep their lane. It also needs a choice of width for each thread |
| Tiles again, just as before | A fault that depends on the operands repeats itself |
| **Strips that begin one cell later** | Every cell changes its lane, at full speed, on any processor. The delivered fields are still in memory during the solve, so the sweep itself keeps nothing more. A block's first column is never repeated |
| A thread of idle priority | The kernel would stop it promptly, but it could hold a lock or a sweep's inputs for any time. Not built |
| A known answer as a constant in the code | Every change to the numerics would have to edit it |
| **The worker's own answer, from its start** | It is found beside the fingerprint, which the leader compares with other workers' |
| A known answer on 2 x 2 ranks | It would reach the faces' kernels and the ghosts' coder, but on other threads, and so perhaps other cores. Not built |

## How it stays cheap

- A wait sleeps for 1 ms first, since even the slowest rank waits for the network. It then works in slices of 0.1 ms, and yields after each, so that on a lone core the
  thread which relays messages goes first. The way down one long implicit system is a single slice, and may take about 1 ms.
- `kShareWhileWaiting` bounds the work to a tenth of the time. That is a guess: an idle core leaves its twin, the memory and a quota to others, and none of
  that was measured on separate machines. The median machine there would need about a quarter to repeat all its strips.
- What must be done regardless, a strip and the known answer, is done **at the same steps on every rank.** By the clock, some rank of thousands would be at it in every step, and
  all would wait for it. Each period is a power of two, and is set for 0.3% of the time.
- The leader judges a lone core by its idle time, so `StepMeter` counts this work as idle.
- Only the first thread repeats strips. With several, it covers that much less of the block.

The known answer takes 16 ms of processor time, where I had guessed 4. Much of it is the set-up's quadruple precision. So it came every 128 steps on 4.4 million points, and not every few seconds. [It has since changed](#a-second-look).

In four pairs of 100 steps on two uneven ranks, the job took 2.47, 2.43, 2.81 and 2.80 s without the checks, and 2.45, 2.57, 2.55 and 2.88 s with them, for the same bits.
The machine was too busy to show 1%, so the slowest rank's cost rests on the periods.

## Why it raises no false alarm

No bit of a cell depends on the tiles or the width, which tests already held. Three exceptions are left out: a sweep whose result is not finite, the top bit of the sum (the sign of a zero
may depend on the other cells of a vector), and a block that a fringe has changed. A strip's sums for the diagnostics depend on the lanes, so they go to spare places and are not compared. Nor is
the divergence, which the solve overwrites. `Team::repeats_all` lets tests repeat every strip, for each method, width and pair of features.

## Seeded faults

`random_flips --fault` stops a solver at a random moment, and replaces the next vector instruction of arithmetic by a jump to a copy that also flips one of the lowest 12 bits of a lane.
So the shipped program has no switch, and instructions are drawn by their time. [The manual](../docs/operations/wrong-bits.md#arithmetic) has the counts. They are from a machine at twice its load, in mixed
precision with AVX-512, on 128 x 128 x 64 cells cut at 32 or 96.

- This model is harsher than a faulty unit, which many instructions share. Of the two lasting faults that were missed and traced, one lay in the solve's sweep with charges, and one in the
  correction. The tiny run has no faces, and evidently not that form of the correction either. A wrong mode of rounding, which reaches all instructions, is found by both checks in the unit tests.
- The jobs end before a strip or a known answer falls due, so on the slowest rank nearly all findings are the save's. In a longer job a lasting fault is found sooner than that.
- One fault of 80 that erred always raised the alarm for divergence on the neighbour. It is counted as found before a row, but named the wrong machine.
- A wrong guess: the first single errors came straight after the stop, and only 1 of 18 was found. The stop had made that rank the slowest of just that step. They now come some steps later, and 2 of 14 were found. That is still fewer than the rank's waits should allow, and is not explained.

## A second look

Another model tried to break these checks.

**False alarms.** With `Team::repeats_all`, about 500 random cases ran for up to 150 steps without one. They had up to 680 x 41 x 51 cells, random sets of the laws' features, both
precisions and schemes, 1 to 6 ranks, 1 to 3 threads, and 256 or 512 bits (a few had 128). They began from built-in starts, or from noise of 1e-305 to 10 times the stream.
A real cluster of 256 and 512 bits ran 900 steps with a takeover, and raised none.

Reading found one way to get one. Equal sums of bits were taken to prove that a fringe had left the block alone, so changes that cancelled would have struck a sound
machine. That should be very rare, and was seen only with a test's amendment. The fringe now says whether it reaches the block.

**The known answer.** Of its 11 to 14 ms, the built-in starts took two thirds and the steps an eighth. It never took a long step, so it missed the correction that turbulence uses.
It now starts from cheap noise, runs only the job's precision, and adds a plain run whose fourth step is long. That takes 6 to 8 ms in double, and 4 to 6 ms in mixed precision.
Of the faults that always err, it had missed 14 of 36 on a rank that waits and 12 of 38 on the slowest. Now it misses 7 of 36 and 6 of 39, on a machine that was as busy.
Those six lay in the transforms (2), the ghosts' coder, the measures, the slots and the coding of a save, which the stand-in worker does not decode.
Faults that depend on the operands were found in 3 of 18 trials, and earlier in 8 of 34. The single errors were not tried again.

**Partial sums.** Each group of `GroupSums` now has the sum of its bits, which is compared as the groups are added up. With that, the adding up takes 0.1 to 0.3% of a job's
processor time. The campaign with a precursor was not repeated.

**Costs.** These are from a busy machine.

| What | Measured |
| --- | --- |
| A slice of idle work, by the thread's clock | Median 0.10 ms. The longest was 0.3 ms with 512 planes in mixed precision, and 3.3 ms with 2,048 in double, where a step took 510 ms. A message that a rank passes on can wait that long |
| 100 steps of 32 x 32 x 32 cells on two workers, with a snapshot at nearly every step | 6.3, 6.4 and 5.9 s, against 5.5, 5.0 and 5.4 s for a build from before these checks. **That is far over 1%,** and is the price of a known answer before every save |
| The sums of bits in an average, by `perf` | 12% of its processor time if it keeps x, and 6% if it keeps x and z |

## Not done

Rare errors in the solve, the correction, the ghosts' coding and the statistics are never seen. The solve's residual, in a few planes and in idle time, would be the next check.

## Tests that need a fault which no check sees

Seven system tests stood in for a faulty core, or for another build, by making a solver round towards zero. The known answer now finds that at the first step, so they no longer
reached the replays and breaks that they test. `other_round_off.c` now changes some sines of the transforms, which the known runs do not use. Their assertions are as they were.
