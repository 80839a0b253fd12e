# Recovery took 18 s on 960 machines (open at 4,000)

**Found by.** The fault suite's run at that size, in [its entry](../fault-suite.md).

**How it showed.** After a rack's loss of power, stepping resumed after 18 s, where 10 s are promised.

**Cause.** That run was made before b75950a, when every solver ended with its attempt. Much of the time went on a thousand new
processes opening their connections at once ([takeovers.md](../takeovers.md)), each to a whole row and column.

**Fix.** Since 22748ba survivors keep their processes and connections, and the spare's reading has been quickened since
([placing.md](../placing.md)). On 400 machines a crash then cost 3.6 s, where it had cost 19. The run on 960 has not been repeated.

What still grows with the count of workers is the leader's making and sending of assignments, one for each rank.
`benchmarks/coordinator/overrun_leader.py --share 1` times that on one machine with simulated workers, whose solvers start at
once. Each coordinator had a core, and the grid 1,536 heights. One run a line:

| Ranks | Conditions | From the loss to the next row | The leader's processor time in that |
| --- | --- | --- | --- |
| 960 | An earlier build | 3.9 s | |
| 960 | A very busy machine | 3.9 s | 1.3 s |
| 960 | A very busy machine | 4.8 s | 1.7 s |
| 3,840 | An earlier build | 9.4 s | |
| 3,840 | A very busy machine | 13.7 s | 9.7 s |
| 3,840 | Busier still | 21.5 s | 13.3 s |

These include 2.5 s of waiting for a worker that has restarted to say that it is idle, which one that stays down does not cause. They also include
reading all the assignments, on the one thread that the simulated workers share. So at 960 the coordinators leave
the solvers most of the 10 s. At 3,840 the leader's work alone can take it all.

That is not fixed. In a profile of the slowest run, about 2 s went on encoding the grid, which each assignment holds twice, and 1.3 s on
`Manifest::part_for`, which looks at every shard for every rank. The rest is spread over heartbeats, orders and ticks. Curing those two would
still leave the solvers too little, so neither was tried. Survivors would have to be sent only what has changed, which changes the protocol.

**Test.** In the simulation, `TheLeaderWaitsNoLongerToRecoverAJobOfNineHundredAndSixtyWorkers` and `NorOneOfNearlyFourThousand` show that the
leader's own waits after a crash are under 3 s at both sizes. `Scale.ARecoveryCostsTheLeaderNoMoreMessagesOrBytesInALargerJob` counts an order's bytes.
The whole would take that many machines.

**Cost.** None.
