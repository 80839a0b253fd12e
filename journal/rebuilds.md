# Rebuilding lost data, with a job that never goes back

## The problem

Up to 0.3.0, a job whose weak save or output was lost was itself sent back to a fallback. Its saves then formed a tree,
output existed twice, and each order had a second meaning during the replay. A review counted 64 bugs there, the manual
needed a table of seven exceptions, and the last trial found a finished job's field changed. Each fix had added state:
`lost`, `detours`, `horizon`, `is_called_off`, `awaits_replay`, `legs`, `last_trial`, `has_other_start`, and a build called
"several".

## The design

**A dataset's id names one content for ever, so computing it again is only another way to repair it.**

| Part | Where | What |
| --- | --- | --- |
| Recipes | `rebuilds/recipes.cpp` | Noted as each attempt starts: its save's step, layout, arithmetic, settings, and any step sizes that it is told to repeat |
| The plan | `rebuilds/plan.cpp` | A function of the job's record and of what can be read: the next attempt towards the earliest lost dataset |
| The rebuild | `rebuilds/rebuild.cpp` | A job of the leader's own that carries out one plan after another |
| The check | `write_shard` | A shard is written under the lost id, and gets its header only if its checksum is the manifest's |

The solver must check, and not only the leader. A chunk's checksum is seeded by its name alone, so a wrong shard under a
committed name would pass for sound, and could replace a good file.

### What a recipe must cover

| Event | How |
| --- | --- |
| A restart or a takeover | Nothing: the same layout gives the same bits. The recipe before goes on |
| Another layout or build | A new recipe. An attempt always begins at a committed save, so recipes meet at those |
| An amendment | A new recipe if `[output]` changed. The end and `[checkpoint]` change no bit |
| A trial of shown steps | Its recipe keeps the sizes of those steps, since they were another layout's. 0.3.0 could not repeat them |
| A break | The job's own list has it. A stretch ends at its save, and the next attempt is given the gap |
| A branch | Its first recipe begins at its start, with its conversion. If that is lost too, the parent's rebuild makes it under the same id, so the branch needs no rule at all |
| Records | They hold all since the save before, so their record notes that step. The rebuild makes a save there, and none in between |

An attempt that commits nothing leaves a recipe, which the next replaces. So nothing is written as a save commits.

### Why the rebuild is a job

| Option | For | Against |
| --- | --- | --- |
| A task in memory, like a repair | No new record | Hours of steps among thousands of machines never end without checkpoints, or across leaders |
| An attempt of the user's job | No second id | The job must stop for lost output, and every order has two meanings again |
| **A job that users do not see** | Crews, the queue, saves, fencing, failures and the inquiry into wrong bits all serve it unchanged | About twenty places ask `is_rebuild`, and it uses up a job id |

It takes a fresh number, and not a name such as `17r`. The rule by which even a deposed leader deletes only dead files
rests on numbers that are never used twice.

Each attempt ends at the next step where a save is needed, so a hundred lost records take a hundred attempts. A list of
steps for the solver would save those restarts, of seconds each. It was not built: the steps between take minutes.

It logs no rows, and they are not compared, so the leader no longer holds the rows since a fallback. That removed the limit
of a million steps. The price is that a build with other bits is found out only at the first lost dataset.

A wrong checksum is reported like a blow-up, so the inquiry repeats it on other machines, and names one if it then passes.
If it repeats, the rebuild is deleted with its checkpoints, which may hold the wrong bit, and another starts afresh. The third and
last goes only for the latest of what is lost, in case the fault lies in some output on the way.

Any build with the same fingerprint may try. The checksums make that safe, and it is the usual case after a patch.

### What was given up

- Trials of lost saves with other arithmetic, and `--new-realisation` for them. The job pauses and offers a branch.
- `cancel` and `pause` do not stop a rebuild. `delete` and `forget` do.
- A job that holds every worker no longer stops for its lost output. Its fallback stays meanwhile.

## A job that 0.3.0 left in a replay

`rebuilds/earlier_replays.cpp` takes it forward to the latest save that it had shown. The saves of its replay become fallbacks,
and its legs recipes. Workers of 0.3.0 cannot write a shard under another id, so only a later build with the same
fingerprint can rebuild its data.

Output that it has twice was the hard part, since the two sets of records are cut at different steps.

| Option | Why not |
| --- | --- |
| Keep the first set | It is the one that could not be read |
| Keep the replay's, and the first set's from there on | The dataset that spans the joint fits neither, so readable steps would be lost |
| Choose a whole set by what can be read | A crash half way through the deletions could make the next leader choose the other |
| **Drop a dataset only if those that stay have all its steps, and can be read if it can** | Chosen. Any part of it can be done again. One pair may overlap, so the export now skips records that it already has |

One figure can fall: the `saved_step` of a job whose lost save had been given up by a break, and which had not saved since.

A leader of 0.3.0 would take the rows since a fallback to be stored. So a record with fallbacks also has its `horizon`,
which says that they are not.

## What it came to

The leader lost 1,225 lines and gained 1,152, of which 195 only open the records of 0.3.0. The estimate had been 1,100 out and
400 in. It left out that conversion, the messages, and the hooks that hide the rebuild. The gain is in what can no longer be
written: ten stored fields about a job's past have gone, and `recipes`, `failed_rebuilds`, `follows` and a rebuild's task have come.

With real solvers, rebuilt shards had their first checksums at the first try: across changes of layout and `[output]`, a drain,
mixed precision, a scalar, a branch, and another build. Another model then ran about 80 stories on real processes, with rebuilds
across a break and a trial, and of saves of 0.3.0. It found one fault: `archive` failed in the 30 s before a rebuild began,
where it now waits.

## Next

- **A copy kept outside the cluster** is one more source in `latest_source`, and one more place for a rank to read its beginning.
- **A job's goal and phase** have [their own entry](job-life.md).

## Fallbacks, room and drains in 0.4.0

One rule says what a job keeps. **A save stays, as a *fallback*, until a later save, and all the
output on the way to that, are as safe as it has been.** Output means snapshots, planes and probes, and any save that another job
still needs as its start. A job's own start stays until they are fully protected. No more is asked than all the listed
workers could give, and those that are down count for this until they are removed or drained. One that is up and being
drained counts while it has a copy of the job's last save. So a job can have several
fallbacks, and each takes as much disk as any save.

If saves have left no room for the next, a fallback is deleted from the disks that lack room, but only where it adds no
safety. That is on a worker whose disk would go in every loss, of up to three workers or a rack, that could take the
later save or its output. The same must hold for each other job that keeps the fallback as its start. The later save then
stays until another is as safe as the fallback was, or stands in for it in the same way. If that frees too little, saves
wait, and `status` says so. A job that cannot even start for lack of that room does the same after 10 minutes. After as
long, a fallback also gives way if it is only kept to make lost output again, for which there is no room either. That
output then stays lost. A job that is paused or has ended keeps it.

A worker that is being drained goes on holding fragments of a job's saves for as long as those would be weaker without
it. An idle worker that gets SIGTERM stays for 3 s if any job is running, and then until the jobs whose workers are
being stopped with it have saved. So shutting a whole cluster down leaves fully protected saves.
