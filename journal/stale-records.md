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
`cluster up` now starts both kinds of node together for that reason. A `run` that resumes pays the
1.25 s, since it pauses its job before it starts the workers.

## The administrator's word

`cluster accept-loss` begins a new *era*. Workers fence by era first and term second, since the old
records use term numbers again, and so nobody has to restart them. The ids of forgotten jobs and
attempts are skipped: a worker remembers what it has deleted, and refuses to store that id again.

Rebuilding the lost records from the workers' saves was not tried. A save's header and its rows are
only on the coordinators.

## What remains

A lone coordinator that is restored while every worker is off shows its old records until the first
worker calls. It deletes nothing of that worker's.
