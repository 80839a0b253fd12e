# Workers were held for a job that could not grow back

**Found by.** The queue's seeded schedules, once other messages had changed their draws.

**How it showed.** A job did not grow, though workers were idle and no job waited.

**Cause.** They were held for another job that had lost workers, although the crew that it would have chosen from them was no larger. A first fix asked only whether a larger crew had room, and did not help.

**Fix.** Nothing is held for a job that has enough workers at hand and would not grow on them.

**Test.** `QueueSchedules`, seed 27 at the time.
