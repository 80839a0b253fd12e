# The coordinators' limits that admit a loss, a wrong answer or a wait

| Limit | Outcome |
| --- | --- |
| Two lost disks need an operator, and lose the last changes | No fix is possible. A change that only those two had is gone. Waiting for all three instead would stop the cluster whenever one is down. Nor can the survivor tell two lost disks from two that are out of reach and still leading. It keeps all that it holds, now [wherever the others have moved](../bugs/sole-survivor-fails-if-both-lost-machines-have-new-addresses.md) |
| `accept-loss` deletes newer saves and forgets later jobs, and a lone backup does not keep a running job | It happens only on the administrator's word, once the newer records are gone. A save's index and its rows were only in those, so the workers' files cannot be shown to be a whole save. Writing them beside the saves too would be a second store of records; not tried. A lone coordinator now needs its backup [only if it loses more than etcd's files](../bugs/one-framing-bit-ends-a-lone-coordinator.md). Ids are [no longer used again](../bugs/forgotten-job-id-is-used-again.md) |
| The coordinators' disks are not checked for room | Not changed. A full one is named, loses nothing, and goes on by itself once there is room; with two full, nothing is saved until then. The rows that a job will need are known only if it has a count of steps, and users give a huge one to mean "until I stop it", so a check at submission would refuse ordinary jobs and miss the rest. A quota in etcd would refuse `delete` too. `test_a_job_is_not_started_while_the_coordinator_has_no_room_for_its_rows` is expected to fail |
| Old records can show after a restore | [Narrowed, and open](../bugs/restored-backup-shows-old-steps.md) for a snapshot of a whole volume if most workers have been off since, or one has been cut off; with three coordinators, for snapshots of two or all of them if every worker that calls has been off since. No rule can close that and still resume by itself after a power cut that one worker does not survive |
| Without a quorum nothing is saved or shown, and stepping waits after 100,000 rows | No fix is possible for the first: the minority cannot know that the others have not gone on. The second bounds a worker's memory, and loses no step |
| After all coordinators were down, commands wait for workers | No fix is possible: only they can tell a backup from the newest records. The refusal names them, and the way out |
| A change of leader can lose the newest events of `logs` | Not changed. They retell what `status` and the rows hold durably, and the old leader's own log has them. Storing each at once would add a commit to every decision |
| A call of the hook can be repeated, is not tried again, and is dropped beyond eight for a job | A program's effect and a commit cannot be made one, so a crash between them must repeat or drop it. One that failed may have had its effect. Beyond eight, the oldest go, so the job's latest state is always told. Not changed |
| A coordinator that lost its disk votes only once both others are up | No fix is possible. The one that is down may be the only other to have a change that this one acknowledged |
| Two that start without the third wait for workers, and a new cluster needs all three | No fix is possible. One of the two may be an old copy, or both may be empty beside a third that holds the cluster |
| In an upgrade a job may wait with workers idle | Not a hang: two builds in one job would give other bits, its `reason` says so, and it ends with the upgrade |
| From 0.1.0, jobs must be paused and the order kept; etcd must reach 3.5.26 before 3.6 | Those are the ways of programs that are already released |
