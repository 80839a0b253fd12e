# Knowing an old disk

## The problem

An etcd member that comes back with an earlier copy of its data has forgotten what it acknowledged.
With one other member that missed the same commits it makes a quorum, and they are lost. etcd notices
only if the leader that saw it go is still in office, and then it panics.

## The options

- **Rejoin afresh at every start.** It needs no detection, but every restart passes through a time
  with two voters, and after a power cut of all three there is nobody to rejoin. Not built.
- **A count of starts.** It misses a copy taken while the coordinator ran. Not built.
- **An age**, raised durably every second and remembered by the others. Built. A coordinator needs a
  peer for a quorum anyway, so asking before it starts etcd costs nothing. A disk that is younger than
  a witness remembers, or empty, or on which etcd keeps stopping, is removed from the cluster, added
  as a learner, given the files, and promoted.

No scheme can tell an old disk from a sound one when all its witnesses are down, unless it waits for
all three, and then a power cut with one coordinator lost would be fatal. For the same reason a new
cluster waits for all three once: two emptied disks look like two new ones.

`AnOldDiskDoesNotVoteUntilItHasCaughtUp` builds the losing case. A throwaway script also put five clusters through 519 random faults (kills, freezes, emptied and restored disks, kills while joining,
two or all three at once) under submissions and polling. None of 1,686 acknowledged jobs was lost or
doubled, no step went backwards, and the long job stayed in its first attempt.

## What failed

A learner refuses to list the members, so the first version waited for ever for it to say that it
was a learner. It now asks a peer.

For two lost disks we first used etcd's `--force-new-cluster`. The test passed, and then failed under
the thread sanitizer's different timing: the survivor came back without a commit that had been
acknowledged, and the running job stuck on the gap in its rows. Our reading is that etcd discards the
entries beyond its stored commit index, which it does not sync. Now one empty member takes its old
place and elects the survivor, which keeps its whole log. The forced start was removed in commit 88750c1.

It has since come back for one case. If both lost coordinators have new addresses, no empty member can take its old
place. The survivor then copies its database aside, marks its whole log as committed (`etcd_wal.cpp`), and forces a new cluster.
