# Records that go back in time

## The problem

One coordinator was down for a minute, and then everything lost power. A second came back with an
older copy of its disk, and the third booted 20 s late. The first two made a quorum. Its leader showed
step 687 where users had seen 50,031, began a new attempt, and had the workers delete the only good
save. `coordinator-disks.md` says that no scheme can tell an old disk when all its witnesses are down.
The mistake was to count only coordinators as witnesses. `test_stale_records.py` builds this case, and
0.1.0 elects a leader in it within 2.4 s.

## The options

- **Compare the head's term and sequence with the workers'.** This was the first idea, and it is wrong.
  Old records, once led, commit three times a second and soon overtake the lost ones.
  `OldRecordsAreKnownHoweverLongTheyHaveBeenLedWithoutTheWorkers` holds that. A mark therefore names
  the term that wrote it, by its starting microsecond, and the records keep the last mark of the latest
  1,000 terms. The question is ancestry, not size.
- **Only stop the stale leader.** That saves the data but not the cluster. Once the stale pair has
  elected an etcd leader, the late coordinator's log has the lower Raft term, and is overwritten or
  makes etcd stop. The only good records would go. We reasoned this, and did not run it.
- **Keep the quorum from forming.** Built, as the first of two defences. Orders carry the disks' ages,
  and a coordinator that starts while another is absent asks the workers. The old disk then waits, as
  any old disk does, and the cluster heals by itself when the third arrives.
- **Give up waiting for witnesses after a while.** Turned down: machines boot in any order, and two
  coordinators with no worker can run nothing anyway. Any one worker ends the wait after 10 s.
- **Skip the wait if the disks know of no worker.** Built, and removed. The system test failed once in
  a few runs, when its copy was made in the cluster's first second. A disk imaged at installation would
  have done the same.

The marks are the second defence. They cover what ages cannot: a lone coordinator's backup, a sole
survivor, and three folders restored together.

## What it costs

A worker writes one sector, in place, at most every 5 s and only if something was committed, and at
once before a deletion. A rename would fail on a full disk, which only deletions can cure. Each batch
has one more small key. A new leader says nothing until half the workers have called, or for 1.25 s.
`cluster up` and `run` start both kinds of node together for that reason.

## The administrator's word

`cluster accept-loss` begins a new *era*. Workers fence by era first and term second, since the old
records use term numbers again, and so nobody has to restart them. The ids of forgotten jobs and
attempts are skipped: a worker remembers what it has deleted, and refuses to store that id again.

Rebuilding the lost records from the workers' saves was not tried. A save's header and its rows are
only on the coordinators.

## Answering before any worker has called

The 1.25 s of listening was a race. On a busy machine the workers of `cluster up` took longer to start,
the restored coordinator answered from its backup, and the step went back. With the workers off it did so
for as long as they stayed off, and so did three coordinators that were restored together.
`test_backups_show_nothing_before_a_worker_has_called` fails on ce61c37 in both forms.

| Option | Why, or why not |
| --- | --- |
| Listen for longer | The same race |
| Know a copy by its inodes or their times | An ordinary start would need no worker. But a snapshot of a volume or a virtual machine keeps both |
| A note of the last mark in `/dev/shm` | It is lost at a reboot, the most ordinary start, and every `run` would leave one behind |
| Go on leading, and only refuse clients | The old records would take a new worker into their roster, which would vouch for them at the next start. The hook would be called from them too |
| Make every new leader wait | A change of leader with the workers off would stop all commands, for no reason |
| **After a start of all coordinators, do nothing until the records' own workers have called** | Chosen |

Only the last was built. Whether the records have been vouched for is kept in memory and passed on in
greetings, so no backup can hold it, and it lasts through a rolling restart. The leader's clock stands still
until the first witness calls, so machines that boot late after a power cut are not written off meanwhile.

The price: a coordinator that starts while all its workers are off answers no command until one is started, or
until `accept-loss`. That word then only ends the wait. It begins no era, since nobody has said
what would be lost, and a worker that is ahead still stops the leader.

`run` used to start its coordinator, pause the job, and only then start the workers, which would now wait for
ever. It passes `--pause JOB` to the coordinator instead, and starts all nodes at once.
It no longer sits out the 1.25 s. Medians of five, old and new in turn, for a few steps of 16 x 24 x 16 cells on three cores:

| | ce61c37 | Now |
| --- | --- | --- |
| A first `run` | 0.70 s | 0.75 s |
| A `run` that resumes | 2.17 s | 0.87 s |
| `cluster up` of a stopped cluster | 0.53 s | 0.46 s |

## What remains

Records can only be refuted by a worker that remembers later ones. At first any worker that the
records named started the 10 s, even one that they list as down. That is just the worker that cannot know better: with one
down before the backup and alone up after the restore, the simulation showed the step go back. Now the clock starts only with
a worker that the records have as up, if they have any. The price is an `accept-loss` when every one of those is gone for good.
Waiting for half of them without a limit would close more, but four workers that lose three and the power would then need an operator.

That leaves a backup whose only callers for 10 s failed within seconds of its making, or were all off when it was made, and
one made within 5 s of a power cut of all workers. An empty
folder, or one copied before any worker joined, names nobody to wait for: it is taken for a new cluster after 1.25 s, and has
no job to show. Any worker that knows better still stops it before anything is deleted.

## The wait in 0.4.0

A disk can come back with old contents, as when a virtual machine is restored from a snapshot. To notice that, each
coordinator's disk has an *age*, which is a count that rises every second. The other coordinators and the workers
remember it.

So when two coordinators start while the third is down, they wait for the workers, which know whether either disk is an
old copy. If one is, it waits for the third coordinator. A worker with an empty disk knows nothing, and does not count. Start the
workers, or the third.

A copy is known by its files' times, also if it was put back in place, or over a running coordinator. One of a folder of 0.2.0 or
earlier is known only if it kept those times, as `cp -a` does, so make a new backup after the upgrade. Those releases could leave a
worker with no note. A copy of their folders then needs `accept-loss`, and an upgrade in place does not. A snapshot of a whole volume
is not known for a copy. Commands name the workers that have yet to call. If the workers were all stopped
before the coordinators, those that stopped in the last minute count as having been up.

A worker counts at any address, but only with the disk and the name that it had. So a new worker, or one with an empty disk or without its note, does
not count, and a new cluster has nobody to wait for. One that returns like that, in the same folder of the same machine, is no
longer awaited, unless the coordinators' folders are copies. If the workers or their disks are gone for good,
`millrace cluster accept-loss` ends the wait. An ordinary change of leader needs no worker.

Since 0.6.0 the coordinators choose no history by themselves: see [declared-restores.md](declared-restores.md).
