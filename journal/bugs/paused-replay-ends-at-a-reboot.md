# The replay of a paused job ended if all workers restarted

**Found by.** A model that tested the fixes of trials on real clusters.

**How it showed.** A paused job was computing its lost save again when all workers were killed. It stayed paused after their
return, and `export` waited. Nothing was lost: `resume`, or a second `pause`, took the replay up again. A paused job whose trial was
refuted stopped in the same way, and said only "paused on request".

**Cause.** There were two. `catch_up_to_pause` halted the job as soon as it could not begin. And `end_attempt` halted it at its
third setback, which workers that go one by one soon bring about.

**Fix.** The job's record says that it `awaits_replay`. It is then shown as paused, with the reason that a running job would give,
so `pause` returns and `delete` works. It goes on once it can. A lost machine now begins the count of its setbacks anew. The third
still halts it, as does a `pause` with `at_once`.

My first fix mended only the first cause. It passed in the simulation, where all workers died in one tick, and failed on real
processes. My second allowed four failures of other kinds. With full disks that held up a user's `pause` for too long, as seed 460 of
`GoOnOrSayWhyNotThroughLastingFaults` showed.

**Test.** `TheReplayOfAPausedJobOutlastsARestartOfAllWorkersUnlessItIsStopped`, and
`APausedJobWhoseTrialIsRefutedSaysWhatItNeedsAndGoesOnOnceThatIsThere`.

**Cost.** One member in the job's record. A leader that passes over it only leaves the job paused, so the format stays.
