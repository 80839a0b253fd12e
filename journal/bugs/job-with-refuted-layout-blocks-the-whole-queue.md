# A job whose other layout had been refuted barred the idle workers to everyone

**Found by.** A model that tested the queue and stuck jobs from outside.

**How it showed.** It said that it waited for memory or disk space, never named `--new-realisation`, and no queued job
started on the three idle workers.

**Cause.** Starting a job and making way for it had different tests. The second ignored shown steps, saw enough free
workers, and took that for a lack of memory, for which it barred the queue.

**Fix.** Both use `crew_without`, and the queue is barred only if that says the head is about to start. Such a job's
reason says how many machines of which build it needs. My first version said so only while `min_workers` were free, and
fell back to a false count once another job had taken one.

**Test.** `AJobThatCannotRepeatItsStepsSaysSoAndBarsNobody` in `tests/unit/leader/standing_test.cpp`.

**Cost.** None.
