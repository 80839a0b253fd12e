# Leads about the coordinators' records

| Lead | Outcome |
| --- | --- |
| A backup made within 5 s of a power cut of all workers may show old records | Not for the manual's backup: the coordinator starts a new term after it, whose first mark goes to the workers' disks at once, [now even if it is idle](../bugs/idle-start-leaves-no-mark.md). It remains for a snapshot of a running coordinator, whose last 5 s no worker may remember. Not reproduced |
| A sole survivor that lacks a row file stops every job | The same cause as [the lost file of rows](../bugs/lost-row-file-stops-every-job.md), and fixed with it. Not run with a survivor |
| Token digests and files' names have no checksum | Fixed: every entry has one. `damage_test.cpp` flips both kinds |
| A lone coordinator has one copy of each file | Fixed: it has two |
| A damaged reference deletes the sound file | Fixed: no file is deleted while any reference is damaged. `WhatIsDamagedInBothCopiesIsNamedAndKept` |
| A damaged key of the head looks like a new cluster | Fixed: only a store that was never written may lack it. `AStoreThatHasLostItIsNotTakenForANewOne` |
| A recall deletes a dataset whose manifest is lost | Fixed. `AcceptingAnotherLossKeepsASnapshotWithoutItsManifest` |
| A missing ledger or roster loads as empty | Fixed: the digest shows it, and the leader waits for the administrator. `RecordsThatLackSomethingUnknownWaitForTheAdministrator` |
| An old leader that takes over in mid-upgrade drops `transfers` | It no longer can, for it cannot open the store once a new one has led |
| A queued branch that an old build accepted gets no conversion | Fixed if it has taken no step and its parent still exists. `AWaitingBranchThatAnEarlierReleaseAcceptedIsGivenItsConversion`. Otherwise it follows the bulk velocity alone, as that build would have |
| In a lone `cluster replace`, the `pause` of step 3 fails | The manual's order was wrong: the workers could no longer reach the coordinator. It now pauses first |
| After a restore, `export` waits for a snapshot that was archived since the backup | [Fixed](../bugs/export-waits-for-what-was-archived-since-a-backup.md) |
| A coordinator whose disk hangs is never named | `nodes` says so once a write has taken 10 s, [for a lone one too](../bugs/lone-coordinators-hanging-disk-is-not-named.md). `test_a_disk_that_hangs_is_named` |
| A leader that is cut off from fewer than half the workers is never replaced | [Fixed](../bugs/leader-that-misses-a-few-workers-stays.md) |
| Rows and manifests can fill the coordinators' disks | `nodes` names a full one, which loses nothing. Jobs [save and wait](../room-for-records.md) before most are full |
| No etcd newer than 3.4.23 has been run | Still so: neither Debian 12 nor conda-forge had one, and its Go modules were not at hand. The manual says it |
| After `accept-loss`, a reused id meets the workers' list of deleted datasets | Gone with [the reuse of ids](../bugs/forgotten-job-id-is-used-again.md) |
| `accept-loss` ends a term if a paused job's former worker was removed | Fixed. `ALossIsAcceptedThoughAWorkerOfAPausedJobHasBeenRemoved` |
| `cluster.id` and `coordinator.pem` can be read by all | Fixed for new and renewed folders |
| A forgotten attempt that left nothing on any worker may have its number used again | Seen in the simulation, with one backup restored twice. Left: with no save or solver of it, the number names nothing |
| A save is marked with the release of its first shard's owner, not of its solver | They are the same: a new shard's owner is the worker of that rank, a worker starts solvers from its own running image, and an attempt's workers and spares all have one build. But the owner was asked too late, which is [fixed](../bugs/save-is-marked-with-a-later-start-of-its-worker.md) |
| The message for a full disk speaks of catching up | It hid that `nodes` shows `joining` from the moment etcd stops, and a lone coordinator has nobody to catch up with. Reworded. It keeps the released words "etcd stopped", for which operators may search |
| Most tests in `damage_test.cpp` had never been seen to fail | 21 fixes were undone one at a time, and every test of the file failed for at least one. Only the check for a lost head went unnoticed, since the digest shows that damage too. It now has a test of its own |
| etcd could cut its log short after damage, and a lone coordinator then start from older records than its spare log has | Reproduced, and [fixed](../bugs/shortened-etcd-log-overwrites-the-spare-log.md) |
| A follower keeps the disk's age from a line's first heartbeat, however old | No bug. The age only has to expose a disk that was swapped before this process began, and that heartbeat came later. Any greater age is one that this process gave |
| A lone coordinator appends to its spare log before it checks that its term lasts, so two frames may share a number | Reproduced, and [fixed](../bugs/ended-term-writes-to-the-spare-log.md) |
| A worker whose note is missing or damaged, on the disk that the records name, counts as a witness | Reproduced, and [fixed](../bugs/worker-without-its-note-vouches.md) |
| If a lone coordinator's only live worker returns empty, it waits for one that it has as dead | [Fixed](../bugs/emptied-worker-is-awaited-for-ever.md) |
| A doubted disk waits for an undoubted one that keeps running | [Fixed](../bugs/coordinator-that-missed-the-verdict-makes-no-quorum.md) where it only missed the verdict. Otherwise the running one must be started again, as the message says |
| `sole-survivor`, made on a running survivor within 3 s of losing both others, left no quorum for 90 s | [Fixed](../bugs/sole-survivor-made-at-once-is-deleted-unused.md) |
| Three coordinators that all move at once, with their folders, get no quorum and no useful message | [Fixed](../bugs/three-coordinators-moved-at-once-get-no-quorum.md) |
| Just after `accept-loss`, `protection` counted workers that were long gone, and `export` exited 1 | Seen again, with workers that had restarted on other ports. [`export` now waits](../bugs/export-fails-just-after-accept-loss.md) for them. `protection` still counts a worker until it is overdue, as under any new leader |
| `deleters` outlasts a repair, and could add up across restores | Reproduced, and [fixed](../bugs/deleters-add-up-across-restores.md) |
| A replaced coordinator and its successor may both stay out if one peer still resolves the name to the old machine | By reading, no bug. The two peers keep their quorum, and nothing tells which of the namesakes is meant. Both say so. Once the old one is stopped, only the peer that reaches the successor has a say, and it joins |
| A leader that shares a tenth of a core with its etcd is replaced | No bug, and not run again. It could not commit for 7 s, which no other coordinator can tell from a hung disk, and no worker is lost |
| Two backups with the third down never reach `accept-loss` | As the manual says: the third may have the newer records, so the cluster waits for it |
| `sole-survivor` gets no quorum while a lost coordinator that comes earlier in the list stays off | Fixed by [declared restores](../declared-restores.md): any majority will do. `test_a_sole_survivor_of_five_needs_any_two_others` |
| A backup that is copied over a data folder keeps `dropped-keys`, so the backup's key is refused | By reading. The manual puts the copy in the folder's place, and the refusal names the key |
| A word that a worker has deleted an archived dataset lapses after 3 s without a call. Over 1,200 workers call less often, so the words of all holders may never stand together | [Fixed](../bugs/word-of-a-deletion-lapses-between-heartbeats.md) |
| In a rolling upgrade from 8c6f2072, a cluster that was once restored or copied leaves the first restarted coordinator out | Shown by a testing model, and left. That build was never released, and its greeting names no circle. Restarting the second makes a quorum, and nothing is lost. 0.4.0 has another protocol, so all its nodes stop for the upgrade |
