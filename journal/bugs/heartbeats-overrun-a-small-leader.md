# Heartbeats overran a small leader

**Found by.** A run on 1,000 machines, which [its own entry](../overloaded-leader.md) describes. What was left of it was
shown by `benchmarks/coordinator/overrun_leader.py`, whose simulated workers use the real `LeaderLine`.

**How it showed.** With 4,000 workers, and each coordinator held to a fifth of a core for 60 s, the leader was deposed
four times, and a sound worker "fell silent", which ended the attempt.

**Cause.** Nothing told a leader that is behind from one that is cut off, or its own delay from a worker's silence.

**Fix.** The leader times a frame of its own through its network's queue (`BacklogGauge`). Beyond a second, that backlog

- slows the leader's clock in proportion, and so stretches every limit of time, and spaces its ticks;
- keeps the other coordinators from rescuing its workers, unless it hears none at all;
- is passed on to the workers, also by the other coordinators, and they keep their links for twice as long.

There are now also at most 1,000 heartbeats a second, up to 4,000 workers.

The first two were not enough. A new leader then heard eight workers a second: each first heartbeat changed the cluster's
health, and with a save in flight that made it place all 3,840 shards again. It now does so at its ticks, and before a
commit. And with a backlog over 12 s all workers connected anew, so that none was answered again until the leader had its
whole core back. That gave the third point.

I had first thought of a period that follows the load. But a new leader would have to know what the last one had asked
for, and one freeze would have slowed it for minutes.

Each of these ran once, for 60 s and then 60 s more after the leader was killed, on three cores of a busy machine:

| Workers | Share of a core | Changes of leader unasked | Attempts | Longest wait for a row: before the kill; after |
| --- | --- | --- | --- | --- |
| 4,000 | A fifth | None | 1 | 9 s; 21 s |
| 1,000 | A twentieth | None | 1 | 6 s; 7 s |

**Test.** The trial itself is too heavy for CI. Its parts have `AnOverrunLeaderGivesUpNoWorkerForItsOwnDelay` and
`FourThousandWorkersBeatNoMoreOftenThanOneCoreCanHear` in `tests/unit/leader/scale_test.cpp`,
`tests/unit/coordinator/backlog_test.cpp` and `KeepsItsLinkToALeaderThatIsSaidToBeOverrun`. Only the trial shows the
cost of placing.

**Cost.** Above 2,500 workers a silent idle worker is given up later: after 21 s at 4,000, not 16.5 s. An overrun leader
notices a real loss later too, and while it hears any worker it is not replaced, even if it is cut off from others or another
coordinator would be faster. Coordinators and workers of 78634f5 make no allowance for it.
