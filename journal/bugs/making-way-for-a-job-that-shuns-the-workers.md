# A job made way for ever, for one that would not take its workers

**Found by** seed 157 of the queue's schedules. One job had 110 attempts in three minutes, and the waiting one had none.

**Cause.** A waiting job left out idle machines that had kept failing it, even if it could get no others. So another job
started on them. As that job's members they counted again, and it was told to make way.

**Fix.** The waiting job leaves them out only if it can do with the rest, together with the workers that others owe it.
Otherwise it tries them again.
