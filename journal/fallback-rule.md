# One rule for fallbacks

This describes 0.3.0. The rule for what is kept stands, and [rebuilds](rebuilds.md) have replaced the rest.

Four models in a row tested the fallback save, and each found lost data. Every loss had the same form: the job changed
which save it went on from, and something was deleted as a part of that change. Each fix had added a condition on when
the change was allowed, and the conditions then kept jobs from saves that were whole.

So the two are now apart.

| Question | Where | Answer |
| --- | --- | --- |
| What is kept? | `fallback.cpp` | A save stays until a later one, and the output between, are as safe as it has been |
| Which save does the job go on from? | `going_back.cpp` | The one that lacks the least output, and then the latest. This deletes nothing |
| Which output counts? | `save_points.cpp` | The safest snapshot of each step, and the records that were saved on the way to the last save |
| How are steps repeated? | `legs.cpp` | With the layout, build and `[output]` that each first had |

A job's saves form a tree, since it can go back. They are made in the order of attempt and step, so the way to a save is
all that came before it, less its *detours*. Each save point carries those. One write of the job's record thus changes
the save and all its records together.

## What was considered and left

- **Overlapping records, joined by the reader.** It would let an export mix old and new records. But packs, `archive`
  and older clients all take records to be disjoint. So a job whose fallback is lost, and whose two sets of records are
  each partly lost, cannot be exported although every step is on some disk. Neither set is deleted.
- **Never giving a fallback up for room.** A job that was admitted with room for two saves would then never save again.
  So it is deleted from the workers that are up, and [stays on the others](bugs/fallback-is-deleted-for-room.md).
- **Replaying more than a million steps.** The leader holds every row since in memory, to check a replay. So the
  fallback [stays, and its rows go](bugs/fallback-goes-after-a-million-steps.md).
- **Keeping the way to lost output at any price.** It [stopped jobs on small disks](bugs/lost-probes-stop-a-job-on-small-disks.md).
- **Making lost output again on trial.** A trial that passes would change the bits of a last save that is whole.

## Cost

A job can keep more than one fallback, and both sets of output, for as long as workers are away. A weak save that is no
safer than the next goes at once, as before. The leader's records gain the legs and detours, which are empty for a job
without a fallback. Machines that are down are awaited for at least 15 s, where it was 10 s.
