# Leads about maps, starts and timetables

| Lead | Outcome |
| --- | --- |
| A spanwise frame in a CaNS field goes unnoticed without `input.nml` | [Refused](../bugs/start-in-a-moving-frame-is-accepted.md) if it is over 2% of the flow's speed, or 0.1% on fine cells. Over oscillating walls, or under rotation about y, the flow's own w hides it |
| So does a small frame | The files do not state it, so a field that misses its walls [is asked about](../doubtful-inputs.md#frames) |
| A map without coordinates becomes a tile on a finer grid | Nothing in the file tells it from a true tile. So a tile [needs a key](../doubtful-inputs.md) |
| An `amend` that adds 32 planes to a job with 400 pairs deposes the leader | The same cause as [the measured winds](../bugs/measured-wind-table-stalls-the-leader.md) |
| A chunked map whose zeros were never written, or one with a fill value, is refused | No bug. It cannot be told from a file whose writer stopped early. The messages named the cause, and now give the remedy too |
| A pipe as a map hangs `plan` | Fixed, for start fields too, with `test_a_pipe_is_refused_as_a_map_and_as_a_start` |
| A pulsating flow's own field is refused at the trough, and runs backwards at the walls at the crest | The same cause as [the jump in phase](../bugs/branch-jumps-in-the-pulsations-phase.md) |
| Over a wave on the walls, a branch with another drive or wave keeps its parent's Stokes layer | True again, and meant: [a start is left alone](../inherited-phases.md), and the walls begin where its layer lies |
| `submit --after` a finished job accepts the time of a snapshot that was archived | By reading, that job then fails at once, and its reason lists the snapshots that there are. No wrong start follows |
