# Electing a leader without a lease

## The problem

A deposed leader must neither commit nor answer, a transaction whose outcome is unknown must be
resolved, and a lone coordinator that restarts must not wait for its own past self.

## The options

Only the third was built; the first two were turned down on paper.

- **An etcd lease.** It does not fence, so each transaction needs a comparison anyway. Answering
  reads under it trusts a clock, which is what a frozen process gets wrong. A restart waits it out.
- **Following etcd's own leader.** No extra traffic, but a coordinator that freezes while its etcd
  runs would lead for ever.
- **One key, the head**, holding leader, term and sequence. Every transaction swaps it for the next
  value. That fences; it makes a resent transaction harmless, since the head shows whether the first
  copy committed; and a head that stands still shows a dead leader. A claim is safe at any moment,
  so the timeouts only affect speed. Each answer is followed by a linearizable read of the head,
  shared between the requests that wait together.

## What failed

**Workers stayed with a leader that had lost its peers.** It went on answering heartbeats until its
commit gave up. In network namespaces with packets dropped, no row was shown for 9.2, 10.4 and 9.3 s
(cut both ways, deaf, mute). It now answers without orders once a commit has stalled for 1.5 s, which
sends workers looking: 1.3, 1.3 and 1.4 s, in one run each.

**A leader that only workers cannot reach** keeps its quorum, so nothing would depose it. Workers
that hear nothing try every coordinator, so a follower that hears as many as the leader takes over:
8.8 to 9.9 s without rows, and no rollback.

**One slow disk stopped everything.** We expected a majority of fast disks to be enough. It is not
when the slow one is etcd's leader, which is just quick enough to keep its place. Each coordinator
now times its own durable writes, and a slow one hands on both leaderships. The first timeouts (1 s a
try, 1.5 s for a read) were also too short: a stall of 1.3 s on a shared disk ended the first soak with
a false "no quorum". With fsync delayed by `strace -e inject`, for 40 s, saving every 2 s (one run
each, before commit e2f605c and after):

| Delay | Saves seen, before | After | Slowest `status`, before | After |
| --- | --- | --- | --- | --- |
| 1 s, on the leader | 1 | 15 | failed at 20 s | 4.7 s |
| 0.5 s, on all three | 9 | 12 | 6.0 s | 2.8 s |
| 1 s, on all three | 1 | 3 | failed at 20 s | 20.6 s |

The last is still poor: etcd's election timeout is 1 s. Jobs keep stepping meanwhile.

**The compiler.** A coordinator burned a core whenever a peer was down. The retry delay was written
`Seconds rest(0.25); try { rest = task(); } catch ...`, and GCC 12 at -O2 dropped the first store.
No test noticed; the processor time in a failed benchmark's output did.

## A closed link is not a crash

A worker also closes its link when the coordinator is the one that has paused. So the coordinator
then connects to the worker's storage port, and reports a crash only if that is refused or dropped
within half a second. A goodbye frame was the alternative, but a reset can overtake it.
