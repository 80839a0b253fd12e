# The log told of an attempt that never started

**Found by.** A model that read a job's log after `accept-loss`.

**What happened.** A finished job's log said "attempt 1 starts from step 0", as if it had lost all its steps. `accept-loss` raises the
number of a job's attempts past those that it has forgotten, and any change of that number was taken for a start.

**The fix.** A start is logged only if the job is live. `Splits.LogNoAttemptThatDoesNotStart` holds that.
