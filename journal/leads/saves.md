# Leads about saves and drains

| Lead | Outcome |
| --- | --- |
| On two workers, one hung holder should stop all saves | True by reading: the only holder was always tried again. Saves are now put off for ten minutes, and then commit with a fallback. `FailedLinks.OfTwoWorkersOneThatTakesNoCopyStopsSavesOnlyForAWhile` has it with a cut link |
| With probes on, every routine save counts as required, so a full disk should stall stepping | True by reading, and left so. A save takes the solver's planes and probes with it, so abandoning it would lose them. The wait is that of any needed save: up to a minute with a spare, and `status` says why. The manual now says that such saves are required |
| A save whose own shard vanished held a `run` for over 100 s | The same cause as [the failed sync](../bugs/one-failed-fsync-holds-the-last-save-for-minutes.md). The job now goes back after 45 s. `test_a_job_goes_back_if_its_last_shard_is_gone` |
| An owner's failing `fsync` did not show in `nodes` for 100 s | Reproduced, and fixed with that bug. Its test waits for the note |
| A drain waits up to 11 minutes for an upload that is already lost | Fixed: `drain` now passes over lost slabs, as `node remove` did. `DrainsAndUploads.NoneWaitsForAnUploadThatIsLost` |
| 7158a28 seems to change nothing | No bug left. The function that it changed has been replaced by the new planner of repairs |

## The simulation

`plant_bugs.py` puts back the rule of 78634f5 that a new save always replaces the old, and the schedules catch it. They
were not compiled against 78634f5 itself, since the model now speaks messages that it lacks.

The disk oracle excuses three things.

| Excuse | Why | How far |
| --- | --- | --- |
| A worker that is being drained has been away, hung, dead or cut off for 10 s | That is how a cluster is made smaller | To what the other workers could give. At first any brief hang counted as a lost disk |
| A worker is shown as drained while others are away | Losses add up | Its disk is emptied all the same, and the workers that answer must give what is owed, less one for each that is away. At first that disk was never emptied. A drained worker that is itself away counts too, since a hung disk is drained to be rid of it |
| What is owed does not rise for 5 s after a loss | One disk would count against two saves | |

The output oracle excuses two: one loss for each disk destroyed in the last 20 s, of which the leader may not know (any, for a rack), and safety
that a dataset has only from stray copies, beyond the most that its manifest ever named (seed 920). Counting those would
keep a further fallback for every repair while a rack is off. Copies count as named from the batch after the one that names them.

The protection audit holds `status` to the promise in every family of fault schedules but the queue's: workers and rack, for the last save or start,
each snapshot and all records. It excuses a restart that the leader has yet to hear of, files that vanish unread, a stop for 24 s,
a dead disk for 70 s, and a claim of 0 for 24 s, which is shown while the only copies are being checked. It passes over
the moment in which the store is a save ahead of a job that has just caught up. `plant_bugs.py` has four ways to overstate
protection, and it catches each. Making it that strict showed several mistakes of its own and none of the leader's.

Repair must end while faults last, but that is not judged in schedules with cuts.

Eight seeds beyond those of CI failed. CI now plays them all.

| Seeds | What it said | Cause |
| --- | --- | --- |
| 100028, 100142, 200091, 400167 | Protection is overstated | The audit was wrong. It judged every stored save of the step, and so a lost one that was only still held, or another job's start. It now judges the save that the job's record names |
| 400167, beyond that | A row differs | A bug: [an attempt that showed no step made earlier ones look unrepeatable](../bugs/lost-weak-save-after-cancel-or-amend.md) |
| 200154 | Protection is overstated | The audit was wrong. It allows a leader one tick after hearing of a restart, and had charged that tick to the leader before |
| 300198, 400200 | An upload's files are left | A bug: [an upload that began anew](../bugs/upload-that-begins-anew-leaves-its-files.md) |
| 200540 | A drained worker is `draining` again | The check was wrong. The worker had the only copies within reach, and was wiped afterwards. Every drained worker is now emptied, and none may go back. That showed [a bug](../bugs/emptied-worker-is-draining-again.md) |

Later runs, from seed 1,000,000 on, failed as follows. CI plays seeds of each cause that is settled.

| Seeds | What it said | Cause |
| --- | --- | --- |
| 1000426 | A job went back without cause | A bug: [its wait for some records was counted as a wait for its save](../bugs/job-goes-back-without-awaiting-its-save.md) |
| 1001038, 3000037 | Protection is overstated | The audit was wrong. While a restart went unheard it did not follow the job's saves, and then judged an old one that was still stored. It now follows them at every tick. The first guess, that the leader had been a second late, was wrong |
| 1003516, 1003852, 4000784 | A job has not ended after 1,500 s | The limit was wrong: the steps alone took longer, at up to 19 s each. A job of one pencil has no other machine to compare its own with, and the others had no sound spare. In those two cases, what a slowed machine adds to each new step is now added to the limit. A standstill, or a step that is repeated, gains nothing |
| 1000299 | A save lacks a copy at the end | The limit was wrong. A fragment vanished between its receipt and its save's commit, and its worker was then sent another of that save, so its list of datasets showed nothing. The background check found it after 555 s. Only such a loss is now given the time of that check, and any other still has 200 s |
| 7000327, 7000905 | No save survives what was owed | The oracle was wrong. It counted a worker's 10 s of absence from its drain, though it had been down or hung for 50 s. The manual asks nothing of such a worker once it is drained |
| 6000280 | The safest way was let go | The oracle was wrong. A fallback went when it survived two losses, as its successor did. Its repair was reported just afterwards, and was stored in the same batch |
| 7000191 | Protection of 0 is overstated | The audit was wrong. If 0 was a job's first claim, it counted the 24 s from the start of the schedule. That claim was 9 s old |
| 6010562 | No save survives what was owed | A bug: [a drain lowered what was asked at once](../bugs/drain-lets-the-safer-save-go.md) |
| 7000728 | A job never pauses | A bug: [it waited for room to compute its lost save again, and did not say so](../bugs/paused-replay-hides-its-lack-of-room.md) |

A model that had not written the later changes to the oracles read them. It found the limit on slow jobs looser than the manual,
and that now excuses only a job that can neither take a spare nor shrink. One job's delay still extends the limit of all, since they queue
behind it. A smaller cluster is still reckoned without any draining worker, though the leader counts those that hold the last save.

Seed 101014 of `ClaimNoMoreProtectionThanTheDisksGive` says that a protection of 0 is overstated, and is not settled. A worker restarted
without a fragment and then went silent, so its copy could not be checked. A new leader had suspected it for 15 s when the audit's 24 s ran out.
The audit's other allowances begin again under a new leader, and this one does not. It was left as it is.
That seed now passes, though nothing was done about it. `UnconfirmedCopies.ALossIsShownInTimeThoughTheLeaderChanges` plays those events directly. The loss is shown as soon as the new leader gives the worker up, and no leader could know of it sooner.

## Fallbacks

These are of 0.3.0, whose jobs went back themselves. [Rebuilds](../rebuilds.md) have replaced that, and trials of lost saves.

| Lead | Outcome |
| --- | --- |
| A snapshot that was made again replaces one whose holders are off | [A bug](../bugs/remade-output-replaces-the-safer.md) |
| A job that has passed a trial still keeps the save that it had left, of other bits | By reading, and not tried. If it ever went on from that save, the next row would differ and it would pause |
| A job that is deleted takes with it the only way to a child's weak start | True, and its user's order. The manual says so |
| A replay makes again the snapshots and records that have been archived | True. `archive` takes them again, and no result changes |
| A finished job that goes back waits for its turn on a busy cluster, and so does its `export` | [A bug](../bugs/queued-replay-locks-the-intact-save.md), if its last save is whole. On a cluster that never has workers free, lost output is not made again, and its fallback stays |
| `has_other_start` is never cleared | No bug, by reading. Steps that were kept on trial are repeated on trial in any case. After a break at the start, the trial has the same layout and build, and so the same bits |
| `lacks_room` does not look at full holders, and on disks of 30 MB a save failed for 230 s | [A bug](../bugs/last-save-waits-if-every-disk-is-full.md). A run with a probe passed, and at first hid it |
| A branch's start is lost while its parent's last save is whole, and their build has gone | True, by reading, and left so. Only a trial could make the start again, and that would replace a whole save with other bits. It takes more losses than `protection` showed. The parent's fallback stays, and a new branch can start from it |
| A disk that dies just after a save was written to it counts until its next full list of files, which the model sends every 30 s | True, and within the time that the manual gives a dead disk. It counts as one of the three losses |
| A paused job whose trial is refuted says only "paused on request". A branch that has never saved is not told of `--new-realisation` either | Reproduced and fixed: [the first](../bugs/paused-replay-ends-at-a-reboot.md), [the second](../bugs/branch-is-not-told-of-its-new-start.md) |
| Once the wanted layout is refuted, the old one is not tried if it gets room later | [Reproduced and fixed](../bugs/shown-layout-is-not-tried-once-it-gets-room.md) |
| That an archived snapshot has moved to another worker is forgotten at a change of leader | Reproduced, and [fixed](../bugs/moved-snapshot-is-given-up-after-a-change-of-leader.md) |
| A fallback that was left to a rack is let go if that returns one worker at a time while disks are full | Shown in the simulation, and [fixed](../bugs/cramped-job-lets-go-the-save-of-a-rack-that-is-off.md). So was [a worker that returns without room](../bugs/returned-full-worker-loses-the-racks-fallback.md). Neither fix covered a rack that is up and full, or workers without labels. [One rule](../bugs/room-is-made-where-the-fallback-is-needed.md) has replaced both |
| `last_resort` takes the last save for gone if only copies that a repair left out of its manifest remain, on workers that are off | Obsolete. No job goes back any more, and a rebuild's wait counts former holders |
| `renew_start` takes a branch's start for gone in the same case | Shown with real processes, and [fixed](../bugs/repair-forgets-who-had-copies.md) |
