# Leads on the queue and stuck jobs

| Lead | Outcome |
| --- | --- |
| An end just ahead of a running job is overshot | [Fixed](../bugs/moved-end-is-overshot.md) |
| A converged job runs on if it is changed during its last save | [Fixed](../bugs/converged-job-runs-on-if-amended-during-its-last-save.md) |
| Two cut-off spares are chosen in turn | [Fixed](../bugs/cut-off-worker-keeps-its-pencil-while-sound-ones-are-blamed.md) |
| A job on a nearly full shared disk grows and falls back | [Fixed](../bugs/job-grows-and-falls-back-in-a-loop.md) |
| `trouble_since` is never cleared | [Fixed](../bugs/passed-trouble-hides-a-stall.md) |
| A trial that needs two required saves is reported as having come out differently | [Fixed](../bugs/trial-is-falsely-refuted-at-its-second-save.md) |
| A job grows past the head if a machine stays down over ten minutes | [Fixed](../bugs/job-grows-past-the-head-while-a-machine-is-down.md) |
| A job goes back to a save from before an amendment of `[output]` that it had acted on | No bug now. Each leg of the way is repeated with the output that it first had (now by a [rebuild](../rebuilds.md)), and a trial is not made across such a change. `StepsComeBackWithEachOutputAndLayoutThatTheyHad` shows it |
| A successor is lost silently after its takeover is ordered, with a save in flight | No bug. The ranks stop only once that save has settled, and a successor stores no shard until it is a member. So the takeover is called off, or the job goes back to its last save. `ASuccessorThatVanishesDuringASaveCostsNoSaveAndNoBits` tries each half second in the simulation. In four runs on real processes, with the successor frozen, the takeover was called off and the bits were those of an undisturbed job |
| `delete` costs datasets times jobs under the lock, 0.7 s at 5,000 jobs | Not changed. It is a cost, and stays far below any time limit at that size |
| A worker sends its whole inventory at each save with planes or probes | True, and not changed. It is about 40 bytes a dataset, and is how the leader finds files that have gone. It [slows the leader](../bugs/heartbeats-overrun-a-small-leader.md) and loses nothing. That unchanged ones kept a leader behind is [fixed](../bugs/inventories-keep-a-leader-behind.md) |
| The simulation rejects any attempt below `min_workers`, but a job that is resized with unsaved steps catches up on its old layout | The check was left as it is. Only a system test covers that path |
| Between the tries of a job whose links keep breaking, queued jobs start on its workers and make way again within seconds | Seen in the schedules, and not changed. They lose no steps, and the workers would be idle otherwise |
| The queue's schedules might pass on 78634f5 | They do not. Built against it without the cuts, which its model lacks, all ten shards failed, by seed 98 at the latest: jobs waited beside idle workers or for workers that were taken past them, or were stopped for a job that they never went past |
| The tests of an overrun leader had never been seen to fail | Each of the five failed once its own part of the fix was undone. So did the two tests of changed probes |
| The thread sanitizer reports a race in `std::ctype<char>::narrow`, in the tests of several coordinators in one process | No bug. It is libstdc++'s cache, into which threads that compile a regex write the same byte. It was the only report in 282 unit tests, and there was none in 32 system tests |

In seed 16 of a campaign at e5408839, a job took 12.9 s to run again after a crash, where 10 s is promised. Three workers and the leader had
been lost 3 s after every disk had been full, and the job was told to pause meanwhile. The machine was overloaded, which I blamed at first.
But the job started half a second after the lost workers returned, so it had been waiting for them. Most likely [its last save was weak](../bugs/slow-recovery-just-after-full-disks.md).

Two of 380 new schedules of `QueueSchedules` failed.

- Seed 302008 was [a bug](../bugs/job-that-may-not-grow-keeps-its-cut-off-worker.md), and is fixed.
- Seed 105002 still fails. A job was resized from five workers to six, while those that waited could not use the sixth. Much later one
  of them was resized to three, with two workers idle, and did not get the sixth back. `Round::to_grow_on` judges only at the moment of
  growth, which is all that the manual promises; the oracle asks for more, and was left as it is. Recording the growth as passing the
  queue would stop the whole job for one worker. A cure needs a new kind of stop that shrinks a job, and its earlier count in the stored
  record. It has since been fixed: `Standing.AJobThatGrewMakesWayOnceTheHeadAsksForFewer`.
