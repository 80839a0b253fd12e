# The hook was called twice after a change of leader, and not at all once eight calls waited

**Found by.** A model that read the coordinators' limits.

**How it showed.** A leader was replaced while its hook ran. The call went on to its end, and the new leader made it again. A job that paused nine times
behind a slow hook lost its first event.

**Cause.** Only the records told of a call, and a deposed leader cannot write to them. Each job kept eight events.

**Fix.** A coordinator's greeting names the call that it is making, and the last that it has made. A leader waits for the first, and passes over the second.
For that, events are numbered by their date, where each job used to begin again from 1. A job keeps 1,000 events, and the job with fewest goes first.

**Test.** `test_a_call_that_outlasts_its_leaders_term_is_not_repeated`, and `Hook.AJobsManyEventsAreKeptAndHoldUpNoOthers`.

**Cost.** One read through etcd for each call.

**Open.** A coordinator that dies during a call leaves no word of how far that got, so it must be repeated or dropped:
`test_a_call_whose_coordinator_crashes_has_its_effect_once`. Events are part of a job's record, which must stay bounded, and the only other way is to
stop jobs for a slow hook: `Hook.KnownIssueNoEventIsDroppedHoweverManyWait`.
