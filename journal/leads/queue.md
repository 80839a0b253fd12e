# Leads on the queue and stuck jobs

| Lead | Outcome |
| --- | --- |
| An end just ahead of a running job is overshot | [Fixed](../bugs/moved-end-is-overshot.md) |
| A converged job runs on if it is changed during its last save | [Fixed](../bugs/converged-job-runs-on-if-amended-during-its-last-save.md) |
| Two cut-off spares are chosen in turn | [Fixed](../bugs/cut-off-worker-keeps-its-pencil-while-sound-ones-are-blamed.md) |
| A job on a nearly full shared disk grows and falls back | [Fixed](../bugs/job-grows-and-falls-back-in-a-loop.md) |
| `trouble_since` is never cleared | [Fixed](../bugs/passed-trouble-hides-a-stall.md) |
| `delete` costs datasets times jobs under the lock, 0.7 s at 5,000 jobs | Not changed. It is a cost, and stays far below any time limit at that size |
| A worker sends its whole inventory at each save with planes or probes | Not looked into |
| A trial that needs two required saves before its last shown step is reported as having come out differently | True by reading `watch_attempt`, and not reproduced. The job pauses and loses nothing, but its reason is wrong |
| A successor is lost silently after its takeover is ordered, with a save in flight | Not looked into |
| A job goes back to a save from before an amendment of `[output]` that it had acted on | By reading, those steps get the present output. Not reproduced |
| The simulation rejects any attempt below `min_workers`, but a job that is resized with unsaved steps catches up on its old layout | The check was left as it is. Only a system test covers that path |
