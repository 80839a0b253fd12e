# Inventories kept a leader behind

**Found by.** A model that read the workers' code. It was then shown by `benchmarks/coordinator/overrun_leader.py --workers 1000
--datasets 600 --share 0.1 --seconds 80 --kill-leader`. That is about as much work for a core as 4,000 workers with 1,500 datasets each.

**How it showed.** No save was committed in those 160 s, and a row took up to 63 s.

**Cause.** A worker sent its whole inventory every 30 s, with every search, and again once a search was answered. A leader that
is behind makes workers search, and so fell further behind.

**Fix.** `LeaderLine` remembers what each link has carried. An unchanged inventory is repeated no sooner than after 0.04 periods
for each dataset in it, times the leader's backlog in seconds. It goes at once if the answer has shown that it was not kept: that came without orders,
or from another era. A change is also no longer forgotten for 30 s when its heartbeat is held back.

The network read 4 kB of each TLS link in turn, so a long heartbeat waited many times as long as the gauge of the backlog
said. It now reads all that a link has brought.

The same trial then committed saves before and after the change of leader, and a row took up to 31 s. Each was run once, on a busy machine. Both had
one change of leader unasked, and neither lost a worker. What was left was [the cost of reading each](reading-inventories-starves-a-leader.md).

My first rule spared only a leader that had given orders over the link, and was said to be overrun. A new leader was then still
sent one with each repeat of a search. Not repeating the search at all would have let a leader that listens take the worker for silent.
My first trials were also unfair: their inventories lacked the job's saves, so the leader spent its time on marking those as lost. It was then
deposed up to twice, at least once because its etcd, on the same tenth of a core, did not answer in time.

**Test.** `Inventories.*` in `tests/unit/worker/leader_line_test.cpp`, and `ALongFrameThatHasArrivedIsNotPassedByALaterOne` in
`tests/unit/messages/link_test.cpp`.

**Cost.** Files that vanish before they were ever listed are missed for longer on a worker with very many datasets: 80 s with
2,000 on a small cluster, and 320 s among 4,000 workers.
