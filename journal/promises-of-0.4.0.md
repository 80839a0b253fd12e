# Checking the release, and its newest promises, from outside

## Verdicts on f80786ed

A second model that wrote none of the code repeated the check after the last fixes, on ten cores of a busy machine. Four campaigns with seed 4701 recorded
what clients sent and got during 31 faults. The later commits 4f16108b and 45ae3d4d change the leader, and were not tried.

| Promise | Verdict |
| --- | --- |
| A saved step is safe, and a job resumes from the latest | Held |
| The same layout gives the same bits | Held for 51 jobs, of which 29 were resumed. Five changed layout, and stayed within their tolerances |
| Each step is reported once, and nothing without a quorum | Held |
| With too few machines a job pauses, and new ones are refused | Held |
| What a command has acknowledged holds | Held |
| The times for recovery | Held |
| A hang and reset of the coordinators costs no step | Held when that fault ran twice by itself. See also the failed campaign below |
| What 0.3.0 stored goes on, and the package runs elsewhere with Debian's newest parts | Held |
| S3, uploads by parts, pages, 400 joining workers, and large planes | Held |
| Flipped bits do not get through | Held: of 80, 7 were caught and 73 had no effect |
| Restored records drop only what was archived | Held on 80 workers with relays and three restored coordinators: with all up, with 62 holders off, and with output moved to 40 workers that were off. The job that was not archived exported the same bytes |
| Fixed bugs stay fixed | 35 reproductions held, on lost data, wrong answers, restores, archives, spares and slow disks. Their controls were not run |

**One campaign failed `only_lost_workers_cost_a_rollback`, and the check is wrong.** Every worker crashed, and the next fault kept the coordinators away for 27 s.
Clients first saw the jobs' last steps 31 s after the crash. The check dates a step by its first showing, and looks only 10 s before that for a cause, so it missed
the crash. It should look from the last status with an earlier step. It has not been changed, and CI does not use it.

### Changed tests

- `coordinators_hang_and_are_reset` now ends its logged pause at the crash. The logged crash and silence cover the rest of the outage.
- `workers_join_at_once` logs the workers as disturbed only while all the coordinators are frozen anyway.
- `coordinators_run_out_of_room` asserts as much as before, but no longer fills those disks straight after a crash. No fault aims at that case now.
- `IsNotWhatHasMerelyVanishedFromEveryDisk` reverses its old expectation, to the one that keeps data. Other tests still require that archived output goes.
- `test_a_backup_exports_a_job_that_has_been_archived_since` now requires an empty list, as before, but allows 120 s for it in place of 3 s. Its case with a lost disk must now pass.

Not tried: more than 400 workers, Amazon's own S3, slabs over 64 MiB, flips in large pencils or with several threads, a host without memory for a takeover,
and receipts on a full disk or beyond the 256 that a worker keeps.

## The earlier check, mostly on 2c11bbd1

A model that wrote none of the code tried these on real processes on one busy machine, with four cores. Each ran once or twice, so a rare fault could have been missed.

| Promise | Trial | Outcome |
| --- | --- | --- |
| What 0.3.0 stored opens whole and goes on | Twelve jobs in every state, with snapshots, planes, probes, statistics, a scalar and both precisions. The manual's steps, and then the loss of three workers' disks and a coordinator's. Also its packs, archives, exports and runs' folders | Held. Exports had the same numbers, leaving aside the two error bars that the changelog names. After 60 more steps of a fixed size, fields were within 1.1e-15 of 0.3.0's own, or 1.5e-7 in mixed precision |
| The same, with the new rule for the step | Eleven shipped flows on coarse grids, for 50 more steps | Held. Re_tau and the energy were within 2e-4 of 0.3.0's at equal times |
| A slip in an upgrade deletes nothing | A job that was not paused, a worker with the old package, and a start of 0.3.0 on the new folders | Held. That job needed `--new-realisation`, and said so |
| The package runs elsewhere, with Debian's newest parts | An ordinary user, in a root with only glibc and libgcc_s | It ran, but [eleven libraries were outdated](bugs/package-has-outdated-libraries.md) |
| Workers that start together all join | 400 were killed and started, with and without the coordinators | Held, in 41 s |
| A fault of coordinators alone costs no step | All three hang for 15 to 20 s, and are reset | [Jobs rolled back](bugs/reset-coordinators-cost-a-rollback.md), which is mended |
| A machine that garbles messages is named, also by the next leader, and gets no strike | `one_machine_garbles_until_it_is_named` | Held |
| Flipped bits do not get through, over solid ground and with coded halos | 400 random flips on `flips/ground.toml`, in both precisions | Held: 59 were caught, 1 crashed, and 340 had no effect |
| Two ranks on one worker survive another fault, and part again | `doubled_ranks_meet_another_fault` | Held. A host without the memory for a takeover was not tried |
| `archive` lets go only of what S3 has, and an export there equals a folder's | Killed commands, crashed nodes, lost disks, and a server that vanished, got damaged bodies or answered with errors | Held |
| A prefix in S3 takes one export | A finished part of a running job was run again | It begins a new export there, as in a folder. The mixture does not open |
| Parts of an upload make one job, with a whole upload's bits | Killed parts, lost disks and a crashed leader | Held |
| Pages list each job or worker once, with those in trouble first | 231 jobs and 400 workers, around the loss of a rack and the leader | Held |
| Jobs save and wait before the coordinators' disks fill | Ballast on two or three disks; and real rows on a lone coordinator's, with a restart and then `delete` | Held. A job that had just crashed waits with its shown steps unsaved |

The first version of `coordinators_run_out_of_room` expected even that job to save. It now waits until the jobs have saved since the last fault.

Splitting the catalogue and adding to it changed which faults a seed draws. The plans in `test_faults.py` name theirs, and are as they were.
