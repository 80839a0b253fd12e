# Recovery took 18 s on 960 machines (not measured again)

**Found by.** The fault suite's run at that size, in [its entry](../fault-suite.md).

**How it showed.** After a rack's loss of power, stepping resumed after 18 s, where 10 s are promised.

**Cause.** That run was made before b75950a, when every solver ended with its attempt. Much of the time went on a thousand new
processes opening their connections at once ([takeovers.md](../takeovers.md)), each to a whole row and column.

**Fix.** Since 22748ba survivors keep their processes and connections, and the spare's reading has been quickened since
([placing.md](../placing.md)). On 400 machines a crash then cost 3.6 s, where it had cost 19. The run on 960 has not been repeated.

What still grows with the count of workers is the leader's making and sending of assignments, one for each rank, with the
addresses of its row and column. `benchmarks/coordinator/overrun_leader.py --share 1` times that with simulated workers,
whose solvers start at once. One run each, with a core for each coordinator:

| Ranks | From the loss to the next attempt | From there to its first row |
| --- | --- | --- |
| 960 | 2.5 s | 1.4 s |
| 3,840 | 2.6 s | 6.8 s |

The first is the wait for a worker that has restarted to say that it is idle, which one that stays down does not cause. The
second includes reading all the assignments, on the one thread that the simulated workers share. So at 960 the coordinators leave
the solvers most of the 10 s. At 4,000, with one core each, they may not.

**Test.** None of the whole. It takes that many machines, and a test may not measure speed. In the simulation,
`TheLeaderWaitsNoLongerToRecoverAJobOfNineHundredAndSixtyWorkers` shows that the leader's own waits are under 3 s at that size.

**Cost.** None.
