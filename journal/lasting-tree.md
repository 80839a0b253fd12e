# A tree that outlasts its leader and a power cut

## The problem

With 9,920 real workers and one core for each coordinator, a cold start took 86 s and a new leader 11. Simulated workers gave 16 and 3, because their packets cost nothing.

`benchmarks/coordinator/toll.py` now gives each coordinator a network namespace, counts its packets, and stops it and its etcd for 0.15 ms a packet and 10 ns a byte. The workers use the core meanwhile.
With that, the old design showed its cost. These are the leader's, for 10,000 ranks and 400 spares, in one run:

| Event | Seconds | Packets | MB | Its own processor seconds | Its core in all |
| --- | --- | --- | --- | --- | --- |
| All join | 46 | 261,000 | 66 | 7.1 | 48 |
| A new leader, until a row is stored | 40 | 223,000 | 170 | 5.8 | 42 |
| 20 s of stepping | 20 | 15,000 | 14 | 2.4 | 6.1 |
| A save, with the 3 s after it | 5.6 to 5.9 | 10,000 | 72 | 1.7 to 2.1 | 4.3 to 4.6 |
| A crash | 4.8 | 4,700 | 27 | 1.5 | 2.7 |
| A silent loss | 10 | 7,600 | 20 | 2.1 | 4.1 |

Packets are four fifths of the first two, and the followers pay as much as the leader. The real run was quicker in both (25 and 14.5 s), so the toll errs on the high side.

## The floor

A handshake, a hello, a heartbeat and its answer are at least ten packets, or 1.5 ms, and 0.7 ms of our own. That is 23 s for 10,400 workers. A heartbeat on an open link is three packets, so one pass takes 4.7 s.
No design in which every worker calls the leader can meet 30 s and 5 s. Through the tree, the same heartbeats are 14 MB in a few hundred packets, and about 0.5 s to read.

## The design

| Part | Why |
| --- | --- |
| Only the top of the tree searches. Word of a leader goes down, and each worker *introduces* itself through its relay | The packets above |
| A relay drops what it holds when it hears of a new leader, and takes only summaries that name that leader | An introduction is then as fresh as a heartbeat on the worker's own link. It counts only for a known worker that this leader has neither heard nor given up. Any other is summoned |
| A listening leader acknowledges summaries, without orders | It waits for most workers to testify, and relays pass nothing on before an answer. The worker notes neither its term nor its mark |
| A worker keeps its relay's address on disk, and tries that first | A cold start needs no handshake with a coordinator. Those links are opened over the next 3 minutes |
| The leader takes the tree as it finds it | A heap by arrival would have moved nearly every worker, with a handshake each |
| Doubt begins at the top, one level at a time. It stops at the second level while no coordinator knows of a leader | Coordinators that start a minute late would otherwise meet all 10,000 |
| After 1 s without an answer, the top asks the others who leads | A vanished leader was missed for 6 to 10 s. A question ends no session, so a slow leader loses nothing by it |
| A follower asks for 500 searches a second in all, and calls the searchers if it comes to lead | Searches filled the followers' cores, and etcd lost its quorum |
| The hello names the worker | A crash still closes a link that the leader can put a name to |

Smaller changes: the top gathers reports for four times as long in the largest clusters; a relay that was only silent is tried again after 1 s, not 10; a worker that stood still does not blame its relay.
`update_floors` was 11% of the leader's time around a save, and `best_protection` 7%. The first now looks each holder up once, and the second remembers four answers.

## Measured

One run of each, on three cores that also ran all 10,400 simulated workers, on a machine whose load was twice its cores. The workers were short of time throughout, so the seconds are upper bounds.
These are from shortly before the last two mends under *Wrong guesses*, and with the milder toll.

| Event | Seconds, before | After | The leader's packets, before | After | Its core, before | After |
| --- | --- | --- | --- | --- | --- | --- |
| The leader's process ends: until a row is stored | 40 | 3.5 | 223,000 | 1,800 | 42 | 2.1 |
| The 20 s after that | | | 34,000 | 9,500 | 10.0 | 5.6 |
| Its machine vanishes | Not run | 4.2 | | 6,400 | | 3.2 |
| A save, with the 3 s after it | 5.6, 5.9 | 5.4, 4.8 | 10,000 | 5,800 | 4.3, 4.6 | 3.1, 3.2 |
| All join for the first time | 46 | 30, 38, 51 | 261,000 | 188,000 to 250,000 | 48 | 40 to 50 |
| A cold start: answers; a new attempt; steps | Not run | 7.5; 18; 55 | | 170,000 | | 55 |

The cold start misses its 30 s. After the attempt began, the workers needed 90 processor seconds of three shared cores, and the leader made 8,100 handshakes for links that were then spread over only 90 s. Those now wait 45 s.
That run never regained its protection, for its tree then fell apart as described below. A later run collapsed likewise before it reached its cold start.

The three cores could carry 4,096 ranks. There the finished design and the old one ran once each, in turn, under the same toll:

| 4,096 ranks | Before | After |
| --- | --- | --- |
| A cold start: answers; steps, s | 13.3; 23.3 | 5.3; 14.7 |
| The leader's packets; handshakes; core, s | 105,000; 4,285; 23.3 | 17,000; 36; 10.6 |
| A follower's core, s | 35 | 2.5 |
| From `submit` to a row, s | 1.7 | 3.9 |
| The leader's core for a save, s | 1.5, 1.7 | 2.2, 2.3 |

The last two are worse, but later runs on five busy cores did not repeat that for `submit`: 3.9 s before (one run), and 2.8 s after (2.5 with free packets). The leader's own 6.5 s in the cold start did not shrink, and would be about 16 s at 10,000.
A profile of a collapsed tree had `place_saves` first, since it places every shard again at each change of a worker's health.

A loss costs the leader 3 to 4 s of its core, or 5 to 7% at one a minute. But stepping takes 28% under the toll, and each save about 2 s more, so the sum is well over a fifth.

## Wrong guesses

- My first toll could take nine tenths of the core. That starved etcd as no scheduler would, and gave six terms in one start. It now takes four fifths at most, and prints what is still owed.
- With the introductions alone, a new leader still took 35 s. Some 2,000 workers were without relays, their searches filled the followers, and during the long election each level doubted in turn. Hence the pace of searches.
- I spread all calls to a restarted coordinator over two minutes. When that one then led, most of the top had no link on which to ask. The top now calls at once.
- A new leader calls all who searched lately. Those that had since found a relay left it. They now heed only an answer that they asked for.

## Faults found afterwards

| Fault | Cause | Mend |
| --- | --- | --- |
| All 4,000 workers restart under one leader: protection after 36 s | The top was given relays that had returned to places below it. Each waited for the other until overdue, and the last was heard after 13.5 s | A relay without orders sends away a worker that has had some. The last is heard after 2.5 s |
| The leader could not read a summary | A former relay, now below the sender, brought back the sender's own lease | A worker drops reports in its own name |
| A worker on a new port and disk waited for its predecessor's silence | A new leader probed no worker in whose name there was a link | The link must name the same port |
| Workers came back 3 to 5 s after `accept-loss`. This was not new | Unanswered, they repeated ever more seldom | The leader calls them: 0.1 s |
| The model's forty users kept 82% of the workers busy | A relay that was being answered told those below to wait for its doubt | Only one that has been held up for 1 s does |

For the last, these are the mean seconds of a save on more than six workers, and the percent busy with up to four loads. The percent is chaotic, since a large job needs about 55 s to its first save and a worker crashes each minute.

| Design | Save | Busy |
| --- | --- | --- |
| Before the lasting tree | 2.6 | 87.9, 89.2, 88.4, 87.8 |
| With it | 3.1 to 3.4 | 82.0, 88.0, 88.2, 86.9 |
| Lifting the deepest workers (the commit "Try lifting the deepest workers towards the leader"). A wrong guess: the mean depth was only 2.3 | 3.4 to 3.8 | 85.3, -, 87.3, 88.7 |
| Shunning a silent relay for 10 s again | 3.2 to 3.3 | 87.7, -, -, 87.1 |
| Sparing nobody | 2.8 to 3.0 | 85.9, -, 89.4, 88.8 |
| Sparing only when held up (kept) | 2.7 to 3.0 | 86.4, 90.2, 89.4, 87.7 |

## What is left

- **A tree that has fallen apart keeps the leader overrun.** Workers that are starved of processor time are overdue, are summoned, and leave their relays. Each then costs its own packets and its own copy of the sheet.
  With the simulated workers starved, 5,000 to 8,000 stayed without a relay for minutes, and the leader was deposed. Sending an orphan to another relay, and summoning nobody while the leader is behind, were not built.
  This is not new. With 10,000 ranks on five busy cores, `submit` took 41 s to a row before the lasting tree, and 13 and 39 s with it. Nine in ten of those that left had found their relay silent for 2 s; one thread ran 600 relays.
  With the relays frozen for 7 s, 4,096 ranks had their tree back within 5 s, where the old design took about 20. With 10,000 it took 25 s, and an attempt was lost.
- For three minutes after a cold start, a worker may have no link to the leader. Its crash then closes none, and it cannot be summoned. That was not measured.
- A leader that is behind answers nobody, so the deep workers testify late. One with a later mark than all at the top would need a second `accept-loss`.
- A first start, with no relays to remember, still costs 18 to 24 packets for each worker.
- Idle, the coordinators' own talk and etcd's take about a seventh of each core under the toll.
