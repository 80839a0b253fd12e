# A job sheet, a tree of workers, and leases

## The problem

The leader spoke to every worker by itself. Each heartbeat restated 1.3 kB through a tree of JSON, and each rank's
assignment was 43 kB, found by a pass over the whole manifest. A study of 0.3.0 (689df3fb) with simulated workers found
that at 10,000 the leader took 54% of a core while the job stepped, sent 520 MB for one crash, and with one core never
recovered: it blamed workers whose assignments had yet to leave.

The simulation could not show that, since its leader was infinitely fast. The commit "Charge the leader's own time in its
simulation" gives it a share of a core, at 40 µs a message and 25 ns a byte. One crash among 960 workers then made, in 240 s:

| Share of a core | 0.1 | 0.06 | 0.04 | 0.02 |
| --- | --- | --- | --- | --- |
| Attempts after the crash | 9 | 7 | 3 | 2 |
| The job at the end | paused | paused | paused | recovering |

The machines that were blamed had the last names, as in the study. The cause that was shown differs: modelled solvers give
up on a missing peer before the leader calls it deaf.

## The design

The leader's logic still takes a `Heartbeat` for each worker, and a worker still obeys `Orders`. Only the way between is new.

| Part | Holds | Goes to | Changes |
| --- | --- | --- | --- |
| The *sheet* | The case, layout and attempt; the save's header; the shards that all ranks read; every rank's address | All of a job's workers and spares | By pages. A recovery changes the head and one page of 64 addresses |
| A *post* | One worker's ranks, its holders, and the shards that it would read | That worker | At each save, and when its holders do |
| A *letter* | Repairs, deletions, the worker's relay, rank 0's directive | That worker | When any of those does |
| `Common` | The term, the mark, the era of rights | Everybody | With every answer |

The sheet and the posts always describe the latest save, so most of a recovery's bytes have been sent before it.

All workers form one tree with 16 branches, as a heap in the order of their arrival. Reports go up in *summaries*. What is
for one worker goes back by the path of its latest report, so no relay needs to know the tree. `TreeNode`, `Relay`,
`OwnOrders`, `Feed` and `Dispatcher` do no I/O, and are the same in a worker, the simulation and the benchmark.

Four rules make it safe.

1. **An answer comes from the leader, never from a relay.** A relay acknowledges a summary only once its own, which
   carried that one, has been acknowledged. So a client's right still ends 12 s after a heartbeat that the leader has heard.
2. **After any doubt, a worker starts a new session,** and so do all below it. It says what it holds, and heeds nothing until
   the leader has heard that. So it never sees a sheet without its post, or orders older than those that it has obeyed.
3. **A worker joins, returns and testifies only on its own link.** That link stays open, so a crash is noticed as before,
   and a report that a frozen relay has held up revives nobody.
4. **Silence in the tree leads to the leader, not to a verdict.** A worker leaves a silent relay after 1 s, and the leader
   summons one that is 2 s overdue. The limits for a loss are unchanged.

A *lease* replaces a heartbeat whose lasting part the leader has acknowledged. The encoding has no names, and finds a
record's members by structured bindings, so a new member travels without being listed anywhere.

## Options that were not built

These lost by arithmetic, and were not measured.

| Option | Why not |
| --- | --- |
| The whole manifest on the sheet | Even by node numbers it is over 1 MB for each of 10,000 workers, and 80 kB of checksums change at every save |
| A tree for each job | Idle holders need one too, and it would be built again at every attempt, which is when it is needed |
| Summaries that merge, with a histogram and the slowest 16 | The rule for stragglers replays every rank's times, and a commit needs every shard. It is the packets that cost most, so relays only gather. The leader's work therefore stays in proportion to the workers |
| A lease straight to the leader every 30 s | Rights last 12 s, and an idle holder's loss must be noticed in 21 s. At 4 s, direct leases alone cost 10% of a core |
| Relays that derive their leaves' assignments | 500 MB at each recovery, only moved down a level |
| Relays that remember what their workers hold, and speak for them after a change of path | A frozen relay that wakes would send a worker's mail down a dead path. Having all below report again costs one small lease each |

## Wrong guesses

- I took links to lose nothing, and acknowledged summaries by their highest number. The simulation drops single messages.
  A worker then trusted a session of which the leader had never heard, found no sheet, ended its solver and started the rank
  twice. A summary now names the one before it.
- I thought that the leader's check for old records needed only a worker's first heartbeats. It also counts a witness as
  gone when it falls silent, so leases had to reach it.
- At first the last worker simply took the place of a lost one. If it had been below that one, it became the relay of its own
  relay, which heard first. Each then waited for the other until it doubted the leader, in the middle of a recovery. The heap
  now keeps its order at a loss, so a relay has always arrived before its workers, whichever letters they have had.
- The case's page was sent again at every recovery, because an empty list of step sizes still named its first step.

## Measured

`benchmarks/coordinator/control_plane.py`, one run each, on five cores of a machine whose load was near four times its
cores. So the wall times say little, and the processor times are high too. The leader's table of copies by worker came later.

| | 1,000 ranks |
| --- | --- |
| Stepping: share of a core; memory | 5.4%; 127 MB |
| A save's last shard to its commit | 0.9 s, then 0.6 s |
| A crash: until all have their orders; the leader's work; sent | 0.67 s; 0.29 s; 0.34 MB |
| A rack, which had the first relays | 1.27 s; 0.36 s; 0.71 MB |
| A new leader answers | 1.8 s |
| A cold start steps; sent | 9.5 s; 117 MB |

0.3.0 sent 47 MB for that crash, and worked 0.9 s on a quieter machine.

Two things went badly. In the first seconds most workers found their relays too slow to answer within 1 s, handshake
included, and stayed with the leader for 10 s. A job that starts then costs a whole sheet for each, which is most likely the cold
start's 117 MB. And 10,400 workers that started together had not all joined after 120 s, twice. Each opens three TLS links, and
gives one up after 8 s; the starved processes that held them probably never finished enough in time. The benchmark now paces its starts.
Whether real workers, with a core each, also need to back off is not known.

Started 650 at a time, all 10,400 did join, while the machine's load was eight to ten times its cores.

| | 10,000 ranks | Aim |
| --- | --- | --- |
| Submission until all have their orders; sent | 11 s; 991 MB | |
| Stepping, just after a crash: share of a core; memory | 37%; 1.9 GB | 5%; 400 MB |
| A save's last shard to its commit; sent | 2.5 s; 343 MB | 0.5 s |
| A crash: attempts; until all have their orders; the leader's work; sent | 1; 5.7 s; 3.8 s; 15 MB | 1; 2 s; 0.5 s; 2 MB |

So the job recovers, which 0.3.0's did not, and every other aim is missed. The bytes suggest that thousands of starved workers had left
their relays, and were each sent the sheet's pages directly. That was not counted, and the leader was not profiled. The run needs
repeating on a quiet machine.

## On a quiet machine

ddf26eb7 on 32 cores that ran nothing else, three runs at each size. `perf` watched two of the large ones. Orders are timed from the kill.

| | 1,000 | 10,000 | Aim |
| --- | --- | --- | --- |
| Stepping: per cent of a core | 3.7, 2.6, 3.1 | 11.2, 7.6, 9.1 | 5 |
| Memory after two saves, MB | 89, 89, 90 | 588, 582, 592 | 400 |
| Last shard to commit, s | 0.14 to 0.30 | 0.95 to 1.30 | 0.5 |
| A crash: all have orders, s | 4.46, 0.35, 0.37 | 6.00, 1.71, 1.75 | 2 |
| The leader's work for it, s | 0.38, 0.10, 0.14 | 1.73, 0.89, 0.91 | 0.5 |
| Sent for it, MB | 0.89, 0.34, 0.34 | 1.18, 0.24, 0.24 | 2 |
| A rack: all have orders, s | 0.36, 0.34, 0.45 | 1.68, 2.10, 8.25 | 2 |
| A new leader answers, s | | 2.7, 3.4, 2.7 | 5 |
| A cold start steps, s | | 25.4, 28.6 | 20 |

Every loss made one attempt, also with a tenth of a core. The slow recoveries look like a timeout, and were not traced. They predate the mend of relays that served
each other. In a cold start the leader sent 750 to 850 MB and peaked at 2.4 GB. The one run that then waited for full protection gave up after 90 s, and the cause is not known.
A third of a crash's work is in `schedule`, and walks and lookups in maps by name are 29% of all of it.

[The next entry](leader-at-ten-thousand.md) traces those, and has later figures.

## When a relay fails in 0.4.0

| Trouble | What happens |
| --- | --- |
| A relay's process ends | Those below it turn to the leader at once, over links that they have kept open. Another worker takes its place |
| A relay that owes an answer is silent for 1 s, or for 2 s in the largest clusters | They turn to the leader, and call that relay again after 10 to 40 s. They go back to it only once it answers |
| A worker's heartbeat is 2 s overdue | The leader asks it to call directly |
