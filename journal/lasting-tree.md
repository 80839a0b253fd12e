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

RESULTS

## Wrong guesses

- My first toll could take nine tenths of the core. That starved etcd as no scheduler would, and gave six terms in one start. It now takes four fifths at most, and prints what is still owed.
- With the introductions alone, a new leader still took 35 s. Some 2,000 workers were without relays, their searches filled the followers, and during the long election each level doubted in turn. Hence the pace of searches.
- I spread all calls to a restarted coordinator over two minutes. When that one then led, most of the top had no link on which to ask. The top now calls at once.
- A new leader calls all who searched lately. Those that had since found a relay left it. They now heed only an answer that they asked for.

## What is left

- **A tree that has fallen apart keeps the leader overrun.** Workers that are starved of processor time are overdue, are summoned, and leave their relays. Each then costs its own packets and its own copy of the sheet.
  With the simulated workers starved, 5,000 to 8,000 stayed without a relay for minutes, and the leader was deposed. Sending an orphan to another relay, and summoning nobody while the leader is behind, were not built.
- A first start, with no relays to remember, still costs 18 to 24 packets for each worker.
- Idle, the coordinators' own talk and etcd's take about a seventh of each core under the toll.
