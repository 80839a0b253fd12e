# Inventories kept a leader behind

**Found by.** A model that read the workers' code. It was then shown by `benchmarks/coordinator/overrun_leader.py --workers 1000
--datasets 600 --share 0.1 --seconds 70`, which is about as much work for a core as 4,000 workers with 1,500 datasets each.

**How it showed.** The job was at step 73 after that time, and had waited up to 29 s for a row.

**Cause.** A worker sent its whole inventory every 30 s, with every search, and again once a search was answered. A leader that
is behind makes workers search, and so fell further behind.

**Fix.** `LeaderLine` remembers what each link has carried. An unchanged inventory is repeated no sooner than after 0.04 periods
for each dataset in it, unless the answer has shown that it was not kept: it came without orders, or from another era. The same
trial reached step 179, and waited up to 12 s. A change is also no longer forgotten for 30 s when its heartbeat is held back.

My first rule spared only a leader that had given orders over the link, and was said to be overrun. A new leader was then still
sent one with each repeat of a search. Not repeating the search at all would have let a leader that listens take the worker for silent.

**Test.** `Inventories.*` in `tests/unit/worker/leader_line_test.cpp`.

**Cost.** Files that vanish before they were ever listed are missed for longer on a worker with very many datasets: 80 s with
2,000 on a small cluster, and 320 s among 4,000 workers. A leader must still read each inventory once, and again when it changes.
