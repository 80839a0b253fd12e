# Which test holds which guarantee

This is the map for [the guarantees](../docs/operations/guarantees.md) of 0.4.0. A bare name is a check in `promises.py`, `orders.py` or
`time_limits.py` of `tests/faults`, which sees only what clients sent and got back. A file's name is a test in `tests/system` or
`tests/unit`. [The fault suite](fault-suite.md) has the campaigns' results.

| Promise | Held by |
| --- | --- |
| A save survives those losses | `every_job_finishes` |
| `saved_step` counts only saves that are complete. Every attempt starts from the latest one | `resumes_from_the_latest_save` |
| A `finished` job's last step is saved | `finished_means_saved` |
| A smaller cluster survives what `protection` says. Lost copies are rebuilt, for paused and finished jobs too | `test_lost_saves.py` |
| Damaged data is read from the other copies, and `nodes` names its machine | `test_lost_saves.py` |
| If the latest save cannot be made whole, the job pauses and names the machines, and `export` fails. Neither takes an older save | `test_lost_saves.py` |
| A weaker save never costs a safer one. If it is lost, it is computed again from that one | `every_job_finishes`, `test_weak_saves.py`, `weak_saves_test.cpp` |
| A job that has not saved yet starts again from its initial field | `test_lost_saves.py` |
| An uploaded field or an unpacked job has the `protection` shown, whichever disks were lost while it arrived | `every_job_finishes`, `test_interrupted_commands.py` |
| A worker that is shown as `drained` can be turned off at no cost in protection | `every_job_finishes` |
| So can one with `--ephemeral` that has exited after one SIGTERM, if enough others stay | `every_job_finishes`, `test_ephemeral_workers.py`, `ephemeral_test.cpp` |
| A full disk shows in `status`, and harms no earlier save. Abandoned saves are removed | `every_job_finishes` |
| An export is of the latest save, with exactly its rows. A finished job's results never change, but what `archive` has moved is then only in its folder | `exports_hold_the_latest_save` |
| The parts of an export or a pack get one save, or are refused. A field does not open unless all its parts are there, and of one save | `test_transfers.py` |
| A packed job goes on with the bits of an unbroken run, under the conditions of promise 2. A damaged or partial pack is refused | `test_packs.py` |
| Every row and every exported file is the same: the field, statistics, snapshots, planes and probes | `same_layout_gives_the_same_bits`, `test_mixed_precision.py` |
| Data that is damaged on the network costs time, and changes no bit | `same_layout_gives_the_same_bits` |
| So do wrong bits that a check finds, and false alarms. A blow-up is final only once it has repeated | `same_layout_gives_the_same_bits`, `test_faulty_machines.py`, `wrong_bits_test.cpp` |
| Only a machine that gave wrong bits gets a strike | `only_faulty_machines_get_strikes` |
| A case's own `layout` never changes | `pauses_when_too_few_remain` |
| If there is a spare worker, neither a lost worker nor a slow link changes the layout | `a_spare_keeps_the_layout`, `a_slow_link_gets_a_spare` |
| For 100 steps after a change of layout, results agree within 1e-10 of the bulk velocity, or 1e-4 in mixed precision | `other_layouts_agree` |
| `step` and `saved_step` are never lower than any client has already seen, from any coordinator | `steps_never_go_backwards` |
| `watch` prints each step once and in order, through every fault. A row never changes | `each_step_is_reported_once` |
| `time` and `saved_time` are those of the rows. No worker serves two jobs | `statuses_agree_with_the_rows`, `a_worker_serves_one_job` |
| Rows, fields and statistics are of one flow | `fields_are_the_flow_of_their_rows`, `another_layout_carries_on_the_flow_shown` |
| Without a quorum nothing is shown, and clients are told why. A leader that is cut off answers nothing | `nothing_is_shown_without_a_quorum` |
| Coordinators that may have been restored from backups show nothing until their workers have called | `test_stale_records.py`, `timeline_test.cpp` |
| No job runs on fewer than its `min_workers`. It is `paused`, and `reason` says why, and which workers are down or drained | `pauses_when_too_few_remain` |
| It resumes by itself when machines return. One that shrank grows back | `every_job_finishes`, `test_lost_saves.py` |
| Full disks and slow machines stop no job while enough sound machines are free. A job that stands still says why | `a_job_goes_on_or_says_why_not`, `test_sick_disks.py` |
| A new job that the healthy machines could not hold is refused with exit status 3, and leaves nothing behind. No other is refused, up to a user's 1,000 jobs | `refuses_what_cannot_be_placed` |
| No acknowledged submission is lost. One that is repeated with its `--request-id` runs once | `submissions_run_exactly_once` |
| `pause`, `resume`, `resize`, `extend`, `cancel` and `delete` outlast any change of leader | `acknowledged_orders_hold` |
| A valid command that is not refused with status 3 fails only during a fault, and then with status 1 | `exit_statuses_are_true`, `commands_fail_only_during_faults` |
| An export that has begun a field waits up to ten minutes for machines that are down, and can be run again. If it is killed, it leaves only whole files | `interrupted_exports_wait_and_leave_whole_files` |
| A killed `export`, `submit` or `archive` that is run again ends with the same bytes | `same_layout_gives_the_same_bits`, `archives_hold_every_snapshot` |
| An order that a command has given up never undoes a later one | `test_late_and_split.py` |
| A token works until it is replaced or removed, and never after, at any coordinator or worker | `tokens_work_until_replaced_or_removed`, `test_late_and_split.py` |
| Jobs and `watch` go on through a renewal of the certificates. A removed worker stays off the list until it returns | `every_job_finishes` |
| Coordinators with old records delete no newer save without the administrator's word | `test_stale_records.py`, `timeline_test.cpp` |
| A lone coordinator's backup brings back the jobs that have not saved since | `test_operating.py` |
| After a crash, with a spare, the job steps again within 10 s | `recovers_in_time` |
| After a silent loss, with a spare, the job steps again within 25 s | `recovers_in_time` |
| After a loss beyond what its save survives, the job pauses within those times, and names the machines | `recovers_in_time` |
| After the return of machines that it waited for, the job steps again within those times, unless other jobs have taken them | `recovers_in_time` |
| After a loss that leaves too few workers, the job pauses within 50 s | `notices_a_shortage_in_time` |
| After a freeze of up to 5 s, a slow link, a move to another worker, or any fault of coordinators alone, the job loses no computed step | `only_lost_workers_cost_a_rollback` |
| Steps that were shown but not saved are recovered, or their break is recorded | `test_shown_steps.py` |

## A campaign's rounds

Each round starts 3 coordinators and 13 workers in 3 racks. Three users submit, watch, pause, resize and export small
jobs, with default settings and with each method, scheme and precision. The faults come from
`tests/faults/catalogue`. Disks are destroyed only once `status` claims full protection, so a false
claim loses a save. Partitions and full disks need root, and are otherwise left out.

| Option | Adds |
| --- | --- |
| `--study` | Extending, uploading, branching, archiving, killed commands and tokens. Its faults also drain and remove workers, renew the certificates, wipe disks under an upload, slow a link and garble packets |
| `--storage` | Disks that die, hang or turn read-only under living workers, damage on full disks, and cuts between pairs of workers. Lost copies must be rebuilt while those last |
| `--recipes unsaved` | Jobs that show thousands of steps between saves. Its faults make them shrink, or change their build, far from a save |
| `--recipes cubes,sinusoid,farm` | Solid ground, and turbines with a pulsating drive, a scalar, boxes and averages |

A fault that lasts, even to `inf`, lifts the time limits on later ones for only 60 s. After that it is an excuse only if
it is on the job's own machines, helps to leave no quorum, or was part of a loss beyond what a save survives.
