# Tests and promises that were weakened on the way to 0.4.0

A model that had made none of these changes judged each.

| Change | Outcome |
| --- | --- |
| `only_lost_workers_cost_a_rollback` could fail wrongly | Mended. Only if coordinators were away before a last step was first shown is it dated from when they went. Doctored records show that an absence alone, or an earlier crash, excuses nothing |
| `coordinators_run_out_of_room` waited for saves first | Restored, since a job that has just crashed now saves its shown steps. It held straight after a crash |
| `workers_join_at_once` logged the workers as disturbed for longer | Restored. It held |
| The Slurm test allows any `from_step` from the pack's on | Still a little weaker: an attempt from before the pack's step fails it unless a later attempt follows. Equality was a race, since an unpacked job steps before it is extended. Checking the first attempt after the unpacking would be stricter |
| Two schedules became expected failures | Both bugs are fixed, and `UnconfirmedCopies` and `Standing` require the right outcome |
| The audit excuses parts that a join has replaced | As strict. It excuses one only if another kept dataset has all its steps, by the manifests' own contents, and that one is audited. No export lists such a part |
| The mixed-precision fault test asks for 200,000 steps, not a million | As strict. The job is paused after its faults, and its end is set to 40 steps beyond that. It fails if the job has finished first |
| A job can give up shown steps by itself | It stays. That takes two repeats which agree with each other and not with the row, so the row was wrong and no machine could give it again. The user's only choice would be the same break. The guarantees say so |
| The guarantees lost "12 to 21 s" | Moved, not weakened. They link to the page on failures, which has the figure |
| The README claims 2% only at Re_tau 180 | The page on validation still claims it at 590, with its table |
