# A restore is declared

## The problem

Up to 0.5.0 the coordinators worked out among themselves which history was true, from files' birth times, ages and notes of restores that
they passed on. That was a second consensus beside etcd: doubts, spells, verdicts, forks, circles and heirs, in one loop with clocks and I/O, which no
simulation could reach. It had 35 of one round's 357 bugs. Five were still open at the release:

| Story | Outcome in 0.5.0 | Why |
| --- | --- | --- |
| A coordinator is only a moment ahead of a restored backup | Confirmed changes were missing in two runs of five | Ages tick once a second, and etcd stores at once. Two logs met |
| A restored follower's process freezes while its etcd runs | A change was confirmed with one note of the restore. Then no quorum, and advice that would lose it | The wait for the notes ended on a timeout |
| A note of an abandoned restore is passed on | All three waited for each other | Notes were taken one by one |
| Folders move just after `sole-survivor` | Two sound disks made no quorum | One of four ways to join left an age at 0 |
| One newer folder beside two backups | No quorum, and no way out was named | A newer disk prevailed only over refuted ones |

Each mend had added a rule. None could end the kind, because restored disks ran in the same etcd cluster as the disks that they had left behind.

## The design

**A disk that is known to be a copy, or old, never runs its etcd.** It joins a quorum afresh, or waits for an order. So one epoch has one Raft log,
and etcd's own guarantees hold in it. Epochs have different certificates.

**A new epoch is the first phase of Paxos.** One disk proposes a number. Others stop their etcds, compare, and store a pledge. With a majority of pledges
the proposer starts etcd with `--force-new-cluster`, and the rest join as learners. The command, `sole-survivor`, `accept-loss`, a local cluster's copy and a move differ
only in who gives the order. `succession.cpp` decides all of it from the greetings, and `member.cpp` carries it out.

**Disks are compared by their last change.** Each head names the epoch, term and sequence of the last commit that a user or worker could be told of, and
a stopped etcd's log is read for it. A leader that waits for workers, or that they refute, makes no such commit.

**Ages only detect.** They leap to the epoch's number at a pledge, so workers' notes order the epochs with no change of format. They stand still until workers vouch,
so a snapshot that runs unnoticed cannot outgrow what exposes it.

**Two orders need no command of their own,** since the administrator has already acted and nothing can be lost. A majority of intact disks that cannot
resume, after `cluster replace` or because one missed an epoch, go on from their latest. So do all the coordinators together, if most have moved, even as copies.

## What was turned down

None of these was built; each lost on a story.

| Option | The story that it fails |
| --- | --- |
| Compare the ends of Raft's logs, as moves did | Backups that run without workers hold elections, and soon end later than the newest folder |
| Take the greater epoch for the newer | A restore from the wrong backup is refuted by the workers, and the newest folder, put back, has the lesser epoch |
| Keep the founder's rank until a majority has stored "settled" | It works, but needs a gate before the first commit, which is the second bug again, and does nothing for snapshots within one epoch |
| Let the founder lead alone until workers vouch | `accept-loss` must then commit before anybody has joined |
| Search the log for the head's text | A case file could contain it. The transaction is parsed instead |
| Restore by itself whenever all the coordinators answer | As safe as following the message, but then no list of commands says when histories began |
| Let a moved member keep its etcd, and fall back after a timeout | Two ways to do one thing. A moved disk now always joins afresh |
| Take `cluster restore` on a working quorum | The others go on while one stops, and the command would report a restore that did not happen. It is refused, and `--data` marks a snapshot before it starts |

## What testing found

`succession_test.cpp` runs the decisions against a model of etcd. It tries all 1,000 combinations of five fates and a move for three disks, in all six orders of starts, with and without
waiting for the third, and cuts three kinds of recovery short at each of 30 steps. Random stories cover three and five. Only those have stale greetings and partitions.
The model assumes that a log's last change is read exactly, that a learner gets its vote at once, and that workers know of every change.

- The model found that three emptied disks beside workers that remember waited for ever with no advice. And in one story of five, a disk with an order stopped and started
  its etcd for ever, because stopping made its partner's last change unknown.
- Real processes found that a learner answers no read of the head, and that one stale greeting, after a wait of two seconds, passed for advice that had stood for a second.
  `cluster up` then gave up on a new cluster.
- A coordinator whose etcd still seemed to have a quorum told clients to give up with "choosing a leader". The answer now carries the advice itself.
- Three checks were removed in turn. The model missed the one against losing a later change, since it only followed the messages. It now also gives orders to the wrong disks.
- A coordinator that had missed a restore under 0.5.0, and returned after the upgrade, stopped the working cluster. It remembered the others at their ages from before,
  and once it had joined their epoch that counted against them. It now forgets those.
- With one damaged disk and one lost, no command was named, since two seemed sound. And of three copies, a damaged one could be named, and then began an epoch that
  never ran. A disk whose log cannot be read, or whose etcd keeps stopping, now counts towards no majority and loses a tie. A garbled size in the log had passed for a torn end.
- A founder whose etcd kept stopping slept through the half second in which a later order was to be seen, and then went on founding for ever beside a working quorum.
  One run of a system test showed it. A founder now gives way to the quorum of a later epoch, as well as to its order.
- With real processes, three and five coordinators were killed, frozen and cut off in the middle of 41 recoveries, while a client had 795 changes confirmed and read
  them back from each. None was missing.

## The price, and what is left

- The code is no smaller, though that was the aim. `coordinator/store` had 4,976 lines and has about 5,060. The decisions take 330 of them, but reading the log, the messages,
  the declaration and the conversion of old folders take what forks, doubts, circles, verdicts and moves gave back.
- A restore, or copying most data folders, takes one more command. So does `chown -R` on stopped folders, which moves the stamp's ctime.
- A sole survivor always needs room for a copy of its database. Before, empty members could take the lost ones' places and vote for it.
- millrace reads more of etcd's log: four nested fields of a transaction. That has run only with etcd 3.4.23.
- Two restores that know nothing of each other are ordered by the clocks of the machines that began them. With a clock set back, the message can name the wrong one. The workers then refute it,
  and its rival is in `set-aside/`.
- A snapshot that nobody declares stays [undecidable](leads/limits-coordinators.md#snapshots-of-volumes). `accept-loss` on such snapshots begins no epoch, unless their ages have exposed them.
- A folder of 0.5.0 has no last change. Its log's end stands in, frozen at the first start; its epoch is its last restore that workers vouched for; and a doubted one counts as old.
