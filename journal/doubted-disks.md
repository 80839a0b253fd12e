# How a doubted disk learns that its doubt was settled

## The problem

A coordinator's disk is *doubted* from when its records are a sole survivor's, or are refuted by the workers, until
`accept-loss`. If it is down at that moment, it later meets a disk that is not doubted. Either that one has the same
records and has been vouched for, or it has other, newer ones. In the first case the two may make a quorum. In the second
they must never meet in etcd, where the log that has had more elections overwrites the other.

In 0.3.0 the doubted disk named its doubt anew at each start, once it was in a quorum, and the others stored the name. A
model killed it between the naming and their next greeting, a fraction of a second. Two sound coordinators then gave no
answer for 60 s, and starting the running one again did not help. By reading, the same happened to a disk that stopped
just as it joined, or as it was first doubted, and with no timing at all if the one that later met it had been down at its
last start.

## Options

| Option | Outcome |
| --- | --- |
| Keep the disk's earlier names too | Not built. Two restored backups go another way under the old name, and would then pass for merely lagging |
| Keep the last name until another has stored the new one | Not built. It widens that same hole from 0.1 s to a round of greetings, and leaves the disk that never had a name |
| Compare the two write-ahead logs | Not built. It is the real question, but reads up to 128 MB of a running etcd's files, and fails once they are compacted |
| Turn it round: the doubted disk stores the others' names | Chosen |

## The rule

Every disk names each of its *spells*, durably, as its process starts and before it answers anybody. A disk keeps the last
100 names that its records descend from, and takes in those of its quorum. A doubted disk stores the present names of
those that it is with, in the same write that marks it as doubted. The doubt is settled if an undoubted disk descends
from one of them. Nobody needs to have heard from the doubted disk, so the moment at which it stops does not matter.

Before its etcd starts again, it replaces those names by the present ones of the disks that answer and descend from them.
Restored backups have new names by then, which the true disks never had. So they are told apart before they can go
another way, where 0.3.0 did that a moment after. A disk that joins afresh, or goes on as a sole survivor, forgets all names.

My first draft named a spell only once the disk was doubted. That left a gap when one disk learned of the refutation before
the others had names.

## Cost and limits

One more write of `disk.json` at each start, and up to 1.7 kB more in it and in each greeting. A disk that is down for more
than 100 starts of the others needs both of them, as before. A `disk.json` of 0.3.0 is converted as it is read; a live
coordinator of 0.3.0 that missed the verdict needs both others too. Backups that were made during the doubt
[were told from their disks later](bugs/backups-made-during-a-doubt-pass-for-their-disks.md).

`Doubts` in `tests/unit/coordinator/doubts_test.cpp` has the cases on both sides.
`test_one_that_was_down_as_the_loss_was_accepted_makes_a_quorum[just started]` fails on 0.3.0.
