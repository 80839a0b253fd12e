# The coordinators' limits that admit a loss, a wrong answer or a wait

| Limit | Outcome |
| --- | --- |
| Two lost disks need an operator, and lose the last changes | No fix is possible. A change that only those two had is gone. Waiting for all three instead would stop the cluster whenever one is down. Nor can the survivor tell two lost disks from two that are out of reach and still leading. It keeps all that it holds, now [wherever the others have moved](../bugs/sole-survivor-fails-if-both-lost-machines-have-new-addresses.md) |
| `accept-loss` deletes newer saves and forgets later jobs, and a lone backup does not keep a running job | It happens only on the administrator's word, once the newer records are gone. A save's index and its rows were only in those, so the workers' files cannot be shown to be a whole save. Writing them beside the saves too would be a second store of records; not tried. A lone coordinator now needs its backup [only if it loses more than etcd's files](../bugs/one-framing-bit-ends-a-lone-coordinator.md). Ids are [no longer used again](../bugs/forgotten-job-id-is-used-again.md) |
| The coordinators' disks are not checked for room | Fixed: [jobs save and wait](../room-for-records.md) before most are full |
| Old records can show after a restore | Fixed for every copy of files. For a snapshot of a whole volume it is [narrowed](../bugs/restored-backup-shows-old-steps.md), and the rest [cannot be fixed](#snapshots-of-volumes) |
| Without a quorum nothing is saved or shown, and stepping waits after 100,000 rows | No fix is possible for the first: the minority cannot know that the others have not gone on. The second bounds a worker's memory, and loses no step |
| After all coordinators were down, commands wait for workers | No fix is possible: only they can tell a backup from the newest records. The refusal names them, and the way out |
| A change of leader can lose the newest events of `logs` | [Fixed](../bugs/unseen-events-are-lost-with-the-leader.md) |
| A call of the hook can be repeated, is not tried again, and is dropped beyond eight for a job | A program's effect and a commit cannot be made one, so a crash between them must repeat or drop it. One that failed may have had its effect. The rest is [mended](../bugs/hook-is-called-twice-or-not-at-all.md) |
| A coordinator that lost its disk votes only once both others are up | No fix is possible. The one that is down may be the only other to have a change that this one acknowledged |
| Two that start without the third wait for workers, and a new cluster needs all three | No fix is possible. One of the two may be an old copy, or both may be empty beside a third that holds the cluster |
| In an upgrade a job may wait with workers idle | Not a hang: two builds in one job would give other bits, its `reason` says so, and it ends with the upgrade |
| From 0.1.0, jobs must be paused and the order kept; etcd must reach 3.5.26 before 3.6 | Those are the ways of programs that are already released |

## Snapshots of volumes

Two promises meet here. A run resumes by itself after a power cut, though some machines do not return. And the step never goes
back. Take a cluster in any state S, and divide its workers into those that will call, C, and the others, D.

1. The power fails at S. The coordinators and C return, and D never does. The first promise asks that the records of S be shown.
2. The power fails at S, and the coordinators' volumes are snapshotted. They return with D, and by the first promise go on, so
   that users see later steps. The power fails again, and the volumes are rolled back. They return with C, which has been off
   since S. The second promise asks that the records of S not be shown.

At the last start every running node has the same bits on its disk in both histories, times of change and inodes included,
and gets the same messages. The clocks agree too, for the first outage may be as long as the second history. So no rule can
act differently in the two. It would take a counter outside the volumes, such as a TPM's or a service's, and millrace can
assume neither.

A rule can only choose which sets may go on without an administrator, and it is safe only if any two such sets share a worker.

| Records | Sets that go on | Why |
| --- | --- | --- |
| A known copy | All the workers | The first history is ruled out, so this costs no ordinary start anything |
| One coordinator | More than half, or all but a rack | Two majorities meet. 0.2.0 took any one worker, so this is safer and less available. A lone coordinator is the one that is restored in ordinary use |
| Three coordinators | Any one worker | A save must outlive three workers of four, and two single workers do not meet |

Majorities still leave a gap, because a running cluster must outlive most of its workers too. In the second history let C
fail just as the snapshot is made, while D runs on. The cluster goes on with D alone, and C later vouches.
That is `test_a_snapshot_is_not_shown_though_most_workers_were_off_since`.
Only waiting for every worker closes it, and then each power cut that one machine does not survive stops all jobs until an
administrator comes. That fault is common, and the other takes a rollback and two outages of disjoint sets of machines.

The same pair of histories covers the two other ways in. A worker that has been cut off since S cannot tell that from
coordinators that were down. And a folder that is empty because its disk is not mounted cannot be told from one whose disk was
replaced. In each case a worker that knows better stops the leader as soon as it calls, and deletes nothing.

### A second reading

Another model, which had not written the above, looked for evidence that it overlooks. The conclusion stands.

| Evidence | Why it does not tell the two histories apart |
| --- | --- |
| The kernel's boot id, or a note in memory | Both histories end with a boot |
| A note of an orderly stop | A snapshot of a stopped machine has it too, and the manual's backups are made so |
| The time since the last write | A rollback can be as quick as a reboot, and an outage as long as any run |
| Hiding only the jobs whose workers are missing | Those are the very jobs that must resume by themselves. And the second history can have moved any job to D, or added one |
| A hypervisor's generation id, or a disk's serial number | Neither changes when LVM or ZFS rolls a volume back. They would narrow the gap on some sites only |
| What clients have seen | This is the one witness that the argument leaves out. A client that kept its latest mark could refuse older answers. But the leader would have shown them to every other user, and to the HTTP API, before that one called |

One claim above is too strong: even waiting for every worker does not close the gap. Let S have D as down, or not at all, so that C is every
worker. Snapshot the running coordinator, let C fail and D join, and go on. After the rollback all of C vouch. To close that, a running cluster
would also have to stop whenever the workers of any earlier moment are all gone, which is what an ephemeral fleet does every day.
So the strict rule would not keep the second promise, and would break the first: among 4,000 machines, hardly any reboot brings back all.
`test_power_cuts.py` demands that the first history be shown, and the two tests that are expected to fail demand that the second not be.
