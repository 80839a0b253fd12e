# Checking the promises from outside

The checks were written from the promises and the manual, before reading any of `src/`. All runs
were on one shared 32-core machine, with a load average of 100 to 270.

## Design

**The recorder is apart from the injector.** The checks read only a record and a list of faults with
times, so the same ones judge a real cluster, whose faults are listed by hand.

**Order is by real time.** An answer must not be lower than any that had *arrived* before its request
*began*. That holds across clients and coordinators without trusting any clock but the recorder's.

**The network sets the pace.** On loopback a 16 x 24 x 16 job of 500 steps takes 1 to 2 s, so most
faults would strike between jobs, and a save is over in 50 ms. With `tc tbf` at 40 Mbit/s on each
worker a job takes 7 to 15 s, and a cluster of 16 nodes needs about 1.5 cores.

**Each round lives in its own network, mount and process namespaces.** Nothing outlives it, nothing
touches the host's network, and each node gets a small tmpfs that can really be filled. The price
is that `fsync` is free, and no unsynced write is ever dropped.

**Disks are destroyed only when `status` claims full protection.** Waiting a fixed time would test
the wait. This tests the claim, and found the first bug below.

**Comparing layouts.** They are promised to agree for 100 steps, but with saves far apart those are
all recomputed silently, and nothing shown could be compared. So two recipes use CFL 0.25, which keeps
all 500 steps, and the final statistics, within the same simulated time as 100 ordinary ones.

## What it found

| Seed | Fault | Finding |
| --- | --- | --- |
| 4 | A worker returns with an old disk; 11 s later three others lose theirs | A finished job's save was lost for good. The old disk had the same id, so it was trusted, and `status` claimed three losses again after 2 s |
| 103 | One bit of a coordinator's `disk.json` flips | The file had no checksum. The coordinator took the folder for another cluster's, and exited 281 times |
| 101 | None: a request for rows raced with `delete` | The answer was 200 with `step` 500 and no row 500 |
| 105 | Three workers die with the leader | The new leader waited for silent workers even when their ports refused connections, so the job stayed `running` for 9 s. In the long run, seeds 105 and 117 took 15.0 and 15.2 s to step again |
| 110, 112 | By accident, the recorder's own disk was full for a moment | `export` exited with 0 and a corrupt `final.h5`. With one write failing by injection, commit 9f6bb6b did so in 27 of 29 exports, and 80123ca in none |
| 105 | Three disks go, ten workers are down for 17 s, then three more disks go | A snapshot was lost for good. `status` claimed full protection, which was true of the latest save only |

All were fixed; the last by reporting the weakest of everything that a job keeps. A seed names the same faults only with the same catalogue: seed 4 is of
commit 50b842b's, 110 and 112 of 9f6bb6b's, and the last row of de0b659's.

| Long run | Faults | Rounds that broke a promise |
| --- | --- | --- |
| de0b659 | 522 | 6 of 27: `disk.json` twice, the race with `delete` twice, and two slow recoveries that only the corrected check saw |
| 9f6bb6b | | Void, as the machine's disk filled |
| 80123ca | 520 | None of 26; one was flagged wrongly, as told below |
| 80123ca, seeds 105 and 117 of the older catalogue | 40 | 1 of 2: the lost snapshot |

The last data loss came in an extra round, beside 26 that passed: 500 faults are not many. The short
campaign takes 2 minutes on 32 shared cores, and 11 on two of them.

## Planted bugs

Each was a patch of a line or two in a scratch copy of commit 50b842b, switched on by an environment
variable, and run through one round of one to four faults.

| Patch | Caught by |
| --- | --- |
| `position_view` shows the newest pending save as `saved_step` | `resumes_from_the_latest_save`: "attempt 2 began at 70, after save 100" |
| `publish` truncates fragment 9 after syncing it | `every_job_finishes`, once three disks were destroyed |
| `HeldJob::for_each_row` reads to `step`, not `saved_step` | `exports_hold_the_latest_save`: "370 rows for 360 steps" |
| `on_durable` never lets go of the save before | `every_job_finishes`: "abandoned saves were not removed" |
| `Run::begin` does not restore the statistics | `same_layout_gives_the_same_bits`, in `statistics.h5` and the spectra |
| `Simulation::restore` scales one w in each line by 1 + 1e-15, and the leader compares no rows | `same_layout_gives_the_same_bits`, at the first new row |
| The same, rounding it to single precision | `other_layouts_agree`: 1.1e-8 |
| `position_view` shows `saved_step` as `step` while recovering | `steps_never_go_backwards`, at the second try |
| `RowStream` steps back one row when a job starts recovering | `each_step_is_reported_once`: "step 146 where 147 was due" |
| `Api` answers without `confirm()` | `nothing_is_shown_without_a_quorum` and `steps_never_go_backwards` |
| `submit` ignores a known `request_id` | `submissions_run_exactly_once` |
| `fewest_workers` gives 1 | `pauses_when_too_few_remain`, at the second try |
| A job short of machines shows `recovering` | `pauses_when_too_few_remain`, at the third try |
| `submit` skips `require_room` | `refuses_what_cannot_be_placed` |
| `fail_attempt` waits 11 s | `recovers_in_time`: 11.4 and 11.8 s |
| A worker is lost after 2.5 s of silence | `only_lost_workers_cost_a_rollback` |

Three were missed at first, each through a weakness of the load and not of a check:

- With a spare, `recovering` lasted 0.2 s, and fell between two polls. A client now also waits on a
  row far ahead, which returns at every change of state.
- The injector waited for jobs to pause by the `min_workers` that the cluster itself reported, so it
  believed the bug. It now uses the case's.
- Killing 11 of 13 workers at once also makes the save unreadable, which pauses the job by another
  path. `workers_dwindle` kills three at a time. Then a user's own `pause` happened to hide the bug,
  so the injector now waits for `waits`.

Two others crashed the suite instead of failing a check, through a null `protection` and a
reference with no attempts. The suite now copes with both, and catches them.

## Checks that were wrong

`recovers_in_time` three times blamed the cluster wrongly. Its limits did not change.

- It counted 13.3 s for a job whose user had paused it 0.1 s before the crash. Leaving such
  recoveries out would have excused a hang, so the clock now stops when the pause takes hold.
- It counted 10.9 s for a job that had no spare, because the survivors of a failed attempt are listed
  as idle. A spare must now be idle both before the fault and before it was noticed.
- It counted 30.2 s when four workers of several racks were cut off for 26 s. The save was out of reach,
  and the job had rightly paused after 15.5 s. For such a loss only, the clock stops at the pause.

## The repeat at 5cf39c6

504 faults in 26 rounds lost no data and changed no bit, but three rounds failed.

| Seed | What happened | Outcome |
| --- | --- | --- |
| 101 | `watch` printed every row of a finished job, then exited with 1 because the quorum had gone | It no longer asks again once it has seen the job finish |
| 108, 116 | `delete` removed the job, was sent again, and exited with 2 | A job that was there before and is gone after is a success |
| 105, older catalogue | Two jobs took 11.3 and 11.5 s to run again. A new leader gave the only four spares to a new job 1.5 s before it noticed the loss | Left. The check counted spares from a listing 2.2 s old; the manual now says that a spare must still be free |

The round that had lost a snapshot lost nothing. Its three critical faults alone passed with 8 of 8
seeds, where the build before the fix failed with 3.

Stopping the clock at a due pause had made `recovers_in_time` weaker: a job could resume 240 s after
its machines came back, and pass. It now holds that time to the same limit. It still accepts a pause
for an unrelated reason during a loss beyond the protection.

At 73d06a2, seeds 101 to 115 passed. Seed 116 was stopped before its verdict, so its `delete` is not
confirmed. The new limit has two faults left, both shown on doctored records: it is applied only when
there were enough spares, although returned machines need none, and a second fault between the pause
and the resumption sets it off falsely.

## The promises listed afresh

The list was made again from the manual alone, after paced saves, moves for speed, resumable
transfers and the operator's commands had been added. The suite checked nothing of acknowledged
orders, exit statuses (the wrong one from `delete` had shown only as a stuck user), tokens, drains,
start fields, archives or shards large enough to be paced.

The new load is in rounds of its own, `--study`, and the new faults have no weight. So a seed of the
usual campaign still names the same faults and jobs, and its figures compare with earlier ones. The
new checks read every record.

### `recovers_in_time`, rewritten

One number had served for two promises, which caused its faults. There are now two clocks, in
`recovery.py`: from the fault, which needs spares, and from the machines' return, which needs only
that other jobs have not taken them. The limits are the same. Writing its tests showed five more ways
to pass it wrongly:

| It accepted | Now |
| --- | --- |
| A crash that went unnoticed for 10 s past its end, as "outlived" | Only a freeze or a cut is outlived, and a long one only if a step shows it |
| A job that never ran again | The clock runs to its last status |
| Any lateness, if a second fault came before the job ran | Only a fault before the limit is up excuses it |
| A pause that no user had asked for | The record must hold the `pause` |
| Any lateness, if idle workers were lost too and outnumbered the spares | Only workers in use need spares |

On the same 8 rounds the old check held 34 recoveries to a limit, and the new one 36, and 15 returns.

### What it found

| Build | Load | Finding |
| --- | --- | --- |
| c431626 | Default settings, one slow link or none | With three workers idle, jobs were cut anew for three workers instead of getting a spare, and lost their bits. 6 of 23 jobs changed layout in three rounds with one fault each |
| c431626 | An export is killed, and run again | `statistics.h5.67e58cf3.partial` stayed among the results |
| 19a1ccc | The certificates are renewed | A running `watch` never read the new `ca.pem`, and waited for ever |
| c431626 | `node remove` | It refuses until the worker's data is rebuilt, 20 to 28 s here. That is right, but the manual did not say so |
| b1c7bde | Equal links that are all full | `status` names rank 0's network as slow, since it sends 2% more and so has the only queue. Left, and documented |

### Planted bugs

In a scratch copy of b1c7bde, as before.

| Patch | Caught by |
| --- | --- |
| `resize` answers and does nothing | `acknowledged_orders_hold` |
| A job shows `finished` at 90% | `finished_means_saved` |
| `saved_time` is the last row's | `statuses_agree_with_the_rows` |
| `status` gives `worker-1` as every job's rank 0 | `a_worker_serves_one_job`. This plants a false report, not a shared worker |
| `delete` deletes and answers 404 | `exit_statuses_are_true` |
| `pause` pauses and answers 500 | `commands_fail_only_during_faults` |
| `user remove` keeps the token | `tokens_work_until_replaced_or_removed` |
| `archive` forgets its second snapshot unwritten | `archives_hold_every_snapshot` |
| A failed job starts again on `min_workers` | `a_spare_keeps_the_layout` |
| A transfer never waits | `interrupted_exports_wait_and_leave_whole_files`, at the second try |
| Moves are planned without the spares | Nothing, in two tries: the job then made no move at all |

Fourteen crashes of everything met no export, so two faults now wait for a transfer before they
strike. `a_slow_link_gets_a_spare` is proved on the real bug instead: it fails 3 of 3 rounds of
c431626. Its first version passed them all, because it looked only at links that a fault had slowed.

### Mistakes in the new checks

- `acknowledged_orders_hold` blamed a `cancel` that came after the job had finished. The first mend
  accepted any job that was next seen finished, which review showed would pass a lost cancel. It now
  takes the command's own answer as the evidence.
- Review found two made-up records that the old `recovers_in_time` failed and the new one passed: any
  brief fault during an outage lifted the limit after the return, and killed solvers counted as a loss
  beyond the protection. Both now have tests.
- Left: a destroyed machine, listed to `inf`, overlaps every later fault and so lifts their limits.
  The campaign has no such fault. In the record from 40 machines the later ones were read one by
  one: 13 to 14 s for the partitions, 3.3 s after the general power cut, and no needless rollback.

### The last runs

| Commit | Rounds | Faults | Rounds that broke a promise |
| --- | --- | --- | --- |
| c431626 | Seeds 109 to 116 | 160 | None, so the `delete` of seed 116 is confirmed |
| 3da5b46 | Seeds 117 to 126 | 200 | None |
| 166a962, 2968a37 | 8 of the study, each | 160 each | None |
| 2968a37, 5eb34a5 | All 26, each | 520 each | None |

The first three findings above were fixed by 166a962. On 960 machines a rack's loss of power closed
its connections, so it was a crash, and stepping resumed after 18 s: within that size's 90 s, but not
within 10. With the default interval, what users see is longer than any of these times. That job
showed no new row for 90 s over two faults, and one on 16 machines for 105 s over three.

## Seed 119: a freeze that had not yet begun

At 9f2a78f, with a load average of 80, one round of 26 broke `nothing_is_shown_without_a_quorum`. A status was asked for
under a millisecond after two coordinators were sent SIGSTOP, and was answered 23 ms later.

The fault was the injector's. `kill` returns once the signal is queued; one thread must then be scheduled to take it, and
only that one tells the others to stop. Under such a load, a test program's threads ran on for up to 8 ms. So the fault's
logged start came before the quorum was gone. A later trial settled it: of 1,008 requests made after every thread had
stopped, none was answered.

`frozen()` now waits until `/proc` shows every thread of the node's process group as stopped, and only then logs the start.
The check and its limits are unchanged. Giving the check some slack instead would have hidden a leader that really answers just after
its quorum has gone. `test_hosts.py` holds the wait.

## Runs that the manual used to list

At 9f2a78f, with `--seed 101 --side-by-side 13` on 32 cores at a load of about 80: 520 faults in 26 rounds. 534 jobs kept one layout and had the
undisturbed bits, 263 of them after resuming. 60 changed layout, and differed by 5.5e-14 at most. Only seed 119, above, failed. Where a limit applied,
a job stepped again or paused after a median of 0.5 s for a crash (5.7 s at worst), 9.7 s for a freeze (16.4 s) and 9.9 s for a cut (17.5 s).

Two records from separate machines, with default saves, passed every check.

| Commit | Jobs | Faults | Same bits as undisturbed |
| --- | --- | --- | --- |
| c2fbe7a | Two of 16 workers among 40, with 1 million points a worker | Power cuts of a worker, each coordinator and most of the cluster; a freeze; a destroyed worker outside the jobs; two partitions | 900 rows each, the fields and the statistics |
| 8ca3cb7 | One of 960 workers, with 4.4 million points each | One of them destroyed, then a rack of 24 without power | 85 rows and the statistics. The field was not exported |

## A fault that missed its job

CI failed once with "no job was struck". The job of 6,000 steps ran for 4.1 s. The fault saw its 2,000 unsaved steps, spent 2.4 s on draining the
spares, and crashed a worker 0.2 s after the job had finished. The system had done nothing wrong, and a faster step makes such a miss likelier.

| Option | Verdict |
| --- | --- |
| A longer job | Changes the workload, and the race returns with the next faster step |
| Freeze the victim, then look again | The rows shown lag those computed, so the job could still finish |
| **Prepare first, and repeat the blow until the record shows that it hit** | Built. Misses stay in the record, and are checked too |

It is also stricter: before, one of a round's two faults could miss unseen. With every first blow held back until its job had ended, the test passes.
The first round of partitions has the same weakness, though it has not been seen to fail: in one run only two of its seven jobs restarted. So a round in which
none does is played once more. Two system tests had a second or two in which to crash a finite job. Their jobs now have a distant end until they are struck.

## Faults that never end, again

Four checks had a test that a destroyed machine lifts no later limit. Reading every use of the list of faults found two more ways for it to do so.
`a_job_goes_on_or_says_why_not` excused any standstill that a grave fault overlapped, which a destroyed machine does for ever. And
`commands_fail_only_during_faults` took any four lasting losses for more than a save survives, however far apart they came. Losses now count together only within 60 s.

## The runs for 0.2.0

All were on eight cores that up to seven rounds shared, and with the time limits on.

| Campaign | Code | Rounds | Faults | Rounds that broke a promise |
| --- | --- | --- | --- | --- |
| Long, seeds 201 to 215 | af2901d | 15 | 300 | None |
| Long, 216 to 223 | c5a4e34 | 8 | 160 | None |
| Long, 224 to 226 | b24807c | 3 | 60 | None |
| Unsaved, 401 to 404 | c5a4e34 | 4 | 16 | None |
| Study, 301 to 306 | c5a4e34 | 6 | 120 | Seed 304: [a save that started again without end](full-disks.md#a-disk-that-a-fragment-fills) |
| Study, 304 again | With that mended | 1 | 20 | None |
| Study, 307 and 308 | b24807c | 2 | 30 | Seed 307, at its tenth fault: `node remove` was refused for over 180 s |

In seed 307 the worker held part of an upload that no job needed any more, and whose repair failed every 5 s for want of copies. By the
record's times it was the start of a job that had been deleted; an upload is kept for eleven minutes after its last use. No `status` shows such an upload's protection, so the
injector had not waited for it before it took seven workers within 8 s. No job's data was lost.

Passing over every upload that no job has was the first idea, but a job may still take a sound one. So `node remove` passes over only the slabs that
are already lost, which a submission is refused for and a client sends again. A dataset can now name a worker that is off the list. If that worker returns,
the leader does not know that it has restarted, and would trust its copies unchecked, so the removal marks them as bad. A drained worker still waits for
such an upload to lapse, since its copies may make the slab whole when the others return.

In the long campaign, 521 jobs kept one layout and had the undisturbed bits, 257 of them after resuming. 40 changed layout, and differed by 5.2e-7 at
most, with mixed precision among them. Where a limit applied, the worst recovery took 5.8 s after a crash, and 17.8 s after a freeze or a cut.

A second recorder and checker were written from the manual, before this suite's checks were read. They use only the commands. Their jobs had
seven flows in both precisions, mostly with default saves or none, and were packed, exported by parts, resized, extended and started from their own fields. Six rounds
had crashes, lost disks, freezes, partitions, drains, shrinks, machines destroyed for good, and four rolling upgrades, two of them from ce61c37. In 92 such
stories, with 119 restarts, no promise was broken, and 64 exports had every byte of an undisturbed one. Each of its 13 checks caught a doctored record. Its
faults came too close together for most to be timed: ten crashes were, at 5.4 s or less.

## A save lost with a rack

Seed 9116 of a later campaign (13 workers in three racks) lost a committed save. Three disks had been full until 3 s before a rack lost its disks, and one of the
three was in that rack and owned a shard. A full worker is left off the list of nodes that take fragments, and that list was also where `place_shards` found the
owner's rack. So the owner seemed to have none, and three of its ten holders were its own rack's, where two is the most that the code survives. Repair would have moved one, but
the rack went first. The same held for an owner that was drained, or had failed as a holder. The owners' racks are now passed in beside the list.

## The runs for 0.4.0

A model that wrote none of the code added four faults, and one check: that only a machine with a flipped bit gets a strike.
All runs shared seven cores, on a machine with a load average of 100 to 220, so their times mean little.

| New fault | Why it can fail | Seen to fail |
| --- | --- | --- |
| `bit_flips_in_a_solver` | Bits flip until a machine gets a strike, and every job must keep its bits | On 0.3.0: no strike, and rows and files that differ |
| `files_are_purged` | 15 s after three workers lose their files, three more disks go | On 0.3.0: saves are lost |
| `ephemeral_workers_get_notice` | Five to eight disks go once their workers have exited, and then three more | Without `--ephemeral`: saves are lost |
| `weak_saves_are_lost` | The only disks with a job's latest saves go | Below |

The load's jobs save so often that they would hide an unnoticed purge. So that fault and the notice also keep an uploaded field at rest.
Most flips land in numbers that are never read again: one in eight got a strike.

| Campaign | Rounds | Faults | Wrong answers or lost data | Other promises |
| --- | --- | --- | --- | --- |
| Long, seeds 8101 and 8102, before rebuilds | 2 | 20 | None | Kept |
| Flips, purges and notices, 8201 and 8202, before rebuilds | 2 | 10 | None | Kept |
| Lost weak saves, 8301 and 8302 | 2 | 8 | None, in 64 datasets that were made again | `commands_fail_only_during_faults`, five times |
| Study, 8401 | 1 | 8 | None | Kept |
| Storage, 8501 | 1 | 6 | None | Kept |
| Unsaved, 8601 | 1 | 2 | None | Kept |

Of those five failures, three were exports that did not wait for a rebuild: two before it had begun, and one that gave up after 15 s of it.
The others were a `pause` that asked for machines, when only a rebuild was awaited. "Wait for a rebuild in export, archive, pack and pause"
mended both. The same seeds, with three of the four faults each, then kept every promise.

`weak_saves_are_lost` failed its first run among the fixed rounds of `test_faults.py`. An export
was waiting within a field for eight holders that were down. It gave up when another came back empty, as those eight were returning
(`interrupted_exports_wait_and_leave_whole_files`). That is [mended](bugs/export-gives-up-within-a-field.md).
Three later runs on two cores took 129 to 135 s each. The fault waits for a job on three workers or fewer, and with this seed that is the
sixth. It came after about 32 s of the 180 allowed. With four clusters and a compiler on the same two cores, it came too late.

Seed 8501 first lost a save, and the suite was at fault. `sick_disk.c` took the first `/storage/` in a path for the worker's, and the campaign's
own folder had that name. So no disk died, and six sound ones were wiped. It now takes the last.

### Random stories about fallbacks and rebuilds

These were throwaway scripts on real clusters. None found a wrong bit, lost data or a halted job.

| Stories | Count | Checked by |
| --- | --- | --- |
| Workers go off and return, disks fill, and jobs are branched, with nine shapes of racks to draw from | 25 | The files alone, twice a second: any three disks or any rack could go. On 0.3.0 one of three such stories failed |
| Weak saves and output are wiped or purged after random orders, and more orders and crashes come during the rebuild | 67 | Every dataset of an export before and after, the rows, and what is left on the disks. At least 12 also had an undisturbed twin |
| A long rebuild meets drains, notices, freezes, full disks and changes of leader | 12 | The same files, no failed try, and no strike for a sound machine |
| A rebuild crosses a break, a trial or an upgrade from 0.3.0, or meets `delete` or `archive` | 9 | The same results, or nothing left |
| Random orders to a job whose save no build can make again, until one returns | 18 | The same field. One job then waited for ever, as below |

That job had been resized from one worker to two, and only one worker had its arithmetic. It did not take the five that had another.
The same commit mended that.
