# Where the manual of 0.2.0 contradicted itself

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
