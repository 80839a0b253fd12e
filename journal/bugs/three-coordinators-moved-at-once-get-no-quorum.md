# Coordinators that all moved at once got no quorum

**Found by.** A model that tested the operator's tools.

**How it showed.** Each `cluster replace` exited 0, and all three then said for ever that a majority must reach each other. So did two
that had moved while the third was down.

**Cause.** etcd stores its members' addresses, and changes one only through a quorum. Two members that have both moved cannot call each other.

**Fix.** `store/moves.hpp`. Once a majority has been stuck for 5 s, with too few of them at their stored addresses, they stop etcd and hold
Raft's election through their greetings: by the term and index of each log's last entry, with durable votes. The winner restarts etcd as
its only member, and the others join it afresh. One that comes late finds that it is no longer listed, and joins too.

| Option | Why not |
| --- | --- |
| Let the newest go on as a sole survivor | That doubts its records. A third that came late, and lacked the last seconds, would then have prevailed over it |
| Choose by the disks' ages | They say nothing of the last commit |
| Have the losers empty their folders first | They would forget that they were copies, and the cluster would wait for fewer workers |
| A proxy that maps old addresses to new | Go passes no loopback address to a proxy, and a local cluster needs this too |
| Rewrite the addresses in etcd's files | They are in its log, its snapshots and its database, which cannot be changed at once |

Only the chosen one was built. Votes count only from members that the winner's etcd lists, or members that an earlier move had
dropped could make a second quorum.

**Test.** `test_those_that_have_moved_at_once_make_a_quorum_with_every_commit`, `Moves.*`, and `test_seeded_recoveries.py`.

**Cost.** Such a start takes about 10 s more, and each coordinator sets a copy of its database aside. Until the first has joined, the winner
is the only member. If its disk is lost just then, it takes `sole-survivor` on another. At first it would also lead by itself after 12 s, and
acknowledge changes on one disk, as a model that tested restores showed. Now nobody leads until a majority are members:
`test_one_that_has_gone_on_alone_stores_nothing_until_another_has_joined`.

**One that was off during the move** has been dropped, and at first needed both others to join. But of two members each has every commit.
So half of the members now elect an heir too, if most of all coordinators agree, which keeps the other half from doing the same.
A member also counts as stranded if it has dropped one that is stuck, since that one need not have moved.
`test_one_that_was_off_during_a_move_makes_a_quorum_with_one_other`. With five, two that were off and one of the other three still make no quorum,
for that one may lack commits (`Moves.KnownIssue`). It has had every *confirmed* one since those take three disks, but the two that failed are a quorum
to etcd, and would return as a second cluster. So the rule was left as it is.

**A dropped member that is told so.** A model that tested moves found this: A and B begin, A is swapped for C, and then C for A. B's etcd tells A's
that it was removed, and A's exits with status 0 before it has been without a quorum for 5 s. So A never counted as stuck, and no heir was elected.
That exit now makes it stuck. B then stops its etcd, and A's lasts long enough to take part. The test's third variant shows it.

**The test's limit** had been raised from 15 s to 120 s, as the quorum took 13 to 15 s. Two waits were needless. The 5 s of patience began only after
the 3 s in which a quorum is given up, and are 2 s in that case. And a stuck coordinator waited 3 s at a time for a quorum while the others waited
for its vote. It now takes 10 to 12.3 s on a busy machine (15 runs), and the limit is 15 s again. An heir is elected up to 3 s sooner, which costs a copy of
the records if a quorum would have come in that time.

**The advice of `cluster replace`** was an empty data folder for each, which leaves no quorum if most move. A model that tested the operator's tools
found that. It now advises the old folder: `test_the_advice_for_a_move_is_to_keep_the_data_folder`.
