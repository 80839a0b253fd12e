# Where the manual contradicted itself

## 0.4.0

A model that listed the promises found fifteen places.

| Subject | Outcome |
| --- | --- |
| No fault costs a right answer, but some flips get through | [More flips are found](../memory-checks.md). The rest are known issues, and the guarantees refer to the page on wrong bits |
| The same bytes, but a plane's file that grew in place differs | Reworded only. The values are the same; equal bytes would need the whole file written again at each export |
| A killed export leaves whole files, but a growing one may not open | Reworded only. The next export mends it |
| A finished job's results never change, but its save can be lost | Both hold. A loss beyond the save's protection makes `export` fail, and never give other results |
| A field opens only with all its parts, but did with one under another's name | The system is mended |
| A removed token never works, but removal takes 12 s | Both hold: the command returns only after that time |
| No job that fits is refused, but it may fill only three quarters of a disk | The guarantee links to what fitting means |
| Recovery takes over 10 s only from 4,000 workers, but also after full disks | The promise stands, and the miss is a known issue |
| Six losses on 24 workers, but narrow data kept its code | The system is mended: such data is widened |
| A job never goes back, but a Slurm allocation starts from an older pack | The script no longer deletes later saves. Without the old nodes' disks only the pack exists, which the guarantees now say |
| An upgrade loses no step, but another build cannot repeat unsaved ones | Both hold, since the upgrade begins with `pause`, which saves them. The opening has that condition |
| A moved job has the same bits, but may change its layout | The opening has the condition that promise 2 always had |
| Peak stresses within 2% | That was true only of rms values, which the README now says |
| A canopy within 15% | The page gives the miss of 31% too |
| When a crashing solver fails a job | The page on failures gives the rule |

## 0.2.0

A model that read only the documents listed seventeen places. Where the stronger statement was a promise of safety that
the system could keep, the system was mended. Otherwise the page that left out a condition now has it.

| Subject | Outcome |
| --- | --- |
| A removed token "never" works, but did for data for ten minutes | [The system is mended](../bugs/cut-off-worker-honours-a-removed-user.md) |
| Any three workers or a rack, without condition | The README has the conditions. Three workers cannot survive the loss of three, nor can a quorum in two racks survive either |
| The same bits with nothing to do | Needs a spare or a pinned layout, since a smaller layout rounds otherwise. Shown steps are never changed. The README and both openings say so |
| A packed job's bits | The same condition, now named |
| No other job is refused, but a user may have 1,000 | The limit is named |
| Status 3 without a fault | The table of statuses has all three causes. A late part must be refused, or a field would be of two saves |
| Whether a takeover's save is required | It is not. A takeover waits for a save that is in progress, which is what the other page meant |
| Jobs go on without coordinators, but wait for a required save | They lose no step. The page says when they wait |
| The first layout depends only on the case and count | And on the stored figures, which change only when an operator calibrates |
| Closed ports only slow a transfer | `unpack` needs them for a shard over 64 MiB, and says so when it fails. The table of ports has it |
| When to pause for an upgrade from 0.1.0 | Both pages give the safe order |
| A pinned job of 0.1.0 | The page on upgrading has the exception. That release's cuts no longer exist |
| A finished job's results after `archive`; how long an export waits | Both conditions are in the guarantees |
| Each file appears whole, but a run's `diagnostics.csv` grows | The exception is named |
| A key with no effect is refused, but `far_field` is taken | It names the one method that there is, so it means what it says |
| `min_workers` with a `layout` | All of them, as the code has it |
| Retries without end, but `failed` after 8 | Only crashes of the solver count towards the 8 |
