# Checking a solver's memory

[The step's own arrays](step-checks.md) and [what follows an alarm](after-an-alarm.md) have their entries. This one has all
else in the process, the rule for what may leave it, and the campaign that measures the whole.

## The problem

A model had found that 109 of 551 random flips changed a result. The aim was at most 2 in 100, on pencils of 0.1 and of
4 million points, for under 4% of a step.

So the first thing built was the campaign, with a preloaded library that notes each allocation's callers. On 0.3.0 and
small pencils, 111 of 400 flips changed what left the solvers:

| Where they fell | Flips |
| --- | --- |
| The velocity and the scalar | 37 |
| The two pressures | 31 |
| The statistics' running sums | 24 |
| Planes and probes that waited for a save | 7 |
| The solve's array | 4 |
| A stage's sheets | 2 |
| A sample on its way; zeros that waited for the next | 1; 1 |
| A message that had arrived; a table; the solve's faces; a sweep's sums | 1 each |

On a pencil of 4 million points, 26 of 70 did.

The campaign plays the workers and the leader itself, and stops at the first alarm. A real cluster would add a restart and an
export to each trial, and drain its machines after two. Recovery is tested elsewhere. Four large pencils took 40 core-seconds
a trial in double; one with three thin neighbours takes 13, and has the same faces and corners. It never waits for a peer, so
its stages are a larger part of its time than in a real job, and its messages wait longer.

## Each check, by itself

Costs are shares of a step's processor time on 96 x 512 x 90 cells, from `perf`, in double and then mixed. The machine ran at
two to five times its cores, and alternated wall times scattered by 30%, so they could show nothing this small. A share
overstates a pass that brings into the cache what the next one needs.

| Check | Cost | Flips that it caught, of 656 |
| --- | --- | --- |
| Tables, at each step | 0.13%, 0.21% | 7 |
| The solve: a pass over each plane before and after each transform | 0.6%, 0.5% | 13 |
| The solve: sums inside the sweep in y | Not measurable (2.01% against 1.89%, with its unchanged twin at 2.07 and 1.96) | With the above |
| Messages that wait; samples on their way | 0.4%, 0.2% together | 8; 8 |
| The statistics' sums; the records | Two passes over each row that a sample adds to, and two over all at a save | 32; 6 |
| Sheets in long systems, on a natural grid | 1.6%, 1.5% | |
| The same where half of the planes are joined | **15%, 11%**; side by side on one core, [up to 27%](step-checks.md#cost) | 2 |
| The step's arrays | See their entry | 151 |

### Tables

| Option | Verdict |
| --- | --- |
| An allocator that notes blocks, which are summed once set-up ends | The smallest change, but a later write to such a vector compiles, and raises an exact alarm that strikes a sound machine. Not built |
| Write-protected pages | They stop stray writes, and not flips |
| **An immutable `Table`, summed as it is built, in one list for the process** | The compiler forbids the false alarm. It also covers the modes, which outlive an attempt, and may wait in a spare for hours |

Tables could be checked less often than at each step, if rows waited longer. At 0.2% that is not worth a second rule.

### Running sums need no check at each sample

A change adds the difference of its own before and after to one total. An earlier flip then stays a difference between that
total and the memory, through any number of samples and joins. No row depends on these sums, so they are read whole only for
a save, a takeover or a verdict. A verdict needs it though it leads to a save: a wrong "not yet" would let rows be shown past
the true end.

Rows of zeros used to wait between samples for the next parts to be added to them. They are now zeroed at first use, which is
cheaper than checking them.

The sampler and the recorder first shared one checksum, taken anew after each observation. A flip in a plane that waited
was then forgotten if it came while the sampler worked, as 1 of 78 did. Each now has its own.

### The sheets: a wrong guess

The small pencils said that a stage's scratch let 0.5% through, and I took it that a large pencil would dilute that. It is
the other way. Where planes are joined, by the band or by the relaxation, a tile holds all their sheets at once: 59 of 590 MB
on the large case. With all else checked, 3 of 78 flips on the large pencil got through there, and 2 of 226 on the small.

A queue of more than seven sheets now sums each as it is written and as it is released. Short queues, which are all that
most planes need, pay nothing. To look for false alarms the limit was set to 0, so that every sheet was summed, for 45 tests of
the step and the small case in both precisions.

It is dear where half of the planes are joined, since the passes before and after an implicit solve miss the cache. It was kept,
because the limit on flips comes before that on cost. [Sums in the kernels](step-checks.md#making-the-sheets-sums-cheaper) later removed
most of those passes. Not tried:

- Sums inside the relaxation's kernels.
- Leaving out the last level, the wait before a solve, and the relaxation's own slot. By a count of passes that halves the
  cost, and by a guess it lets 1% through.
- Shallower tiles where systems are long. They would hold less, and might be faster.

## What may leave

Rank 0 makes a row from a reduction, to which a rank may contribute before it has finished its checks. Checking everything
before each reduction would tie every check to one place in the step. Instead a row waits one more step: the next reduction
shows that every rank got past its checks. That costs no message.

After `settle` there may be no next step, so each rank checks all that it has, and they meet in a barrier. Without that, a
required save would also wait for the save before it, which waits for a row that is held back.

A flip stays. So a check after the copy into a shard vouches for the copy, and none is needed during it. Only the buffer in
which chunks are sealed needs its own sum.

In a takeover, a difference between the sums could be either machine's. It is reported as a crash, so that none is struck wrongly.

## The result

[The manual](../docs/operations/wrong-bits.md#how-many-flips-get-through) has the final counts. At first, 0 of 331 got through on small pencils, and 1 of 325 on
the large. Before the sheets were summed it was 4 of 226 and 4 of 78. The large trials ran on a build that did not yet check the
step's own tables or its divergence. In all four cases, the rows and shards of an undisturbed run were 0.3.0's when the first checks
were added, and did not change with those of the step or the sheets. The aim of 4% is missed.

## Left open

The solve's waiting faces and amplitudes, and the halos that several threads hold back, were once in this list, and now have sums.

So do [a restore, the transposing solves and an export](bugs/flips-in-restores-solves-and-exports.md).

## The random flips of 0.4.0, by precision

| Points in the pencil | Precision | Its memory | Flips | No effect | Caught | Crashed | Got through |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0.1 million | Double | 32 MB | 200 | 138 | 62 | 0 | **0** |
| 0.1 million | Mixed | 24 MB | 200 | 146 | 54 | 0 | **0** |
| 4.1 million | Double | 573 MB | 131 | 75 | 56 | 0 | **0** |
| 4.1 million | Mixed | 334 MB | 200 | 122 | 77 | 0 | **1** |

## With two threads, a box and a local average

After [copies gained their checks](bugs/flip-in-the-viscosity-gets-through.md), `small.toml` was run for 45 steps on 48 cells each way, with `--threads 2`.
Of 81 flips in double, 18 were caught, and of 52 in mixed precision, 8. The rest had no effect. None of 216 flips in the copies of six settings got through.

## With three threads, and the transposing solves

`small.toml` was run for 24 steps on 96 x 64 x 32 cells and two pencils. Two of 700 flips got through, and `--attribute` traced both. One fell in
the pool of a stage's sheets, whose short queues have no sums. The other fell in a message's buffer that `LineSpectra::read` had first allocated.
That sums its messages only once all are written, though the pool may have lent the buffer to another by then. Both windows [were closed later](bugs/flips-in-starts-sheets-and-exports.md).
