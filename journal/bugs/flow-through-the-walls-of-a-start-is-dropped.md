# The flow through a start's walls was dropped

**Found by.** A model that tested flows as a researcher would.

**How it showed.** A start with a mean v of 0.2 ran as a plain channel, and its conversion was empty.

**Cause.** The reader set v to 0 on the lower wall, and never read the upper one. The projection took out the rest, and only a change of over half the bulk velocity was refused.

**Fix.** A mean v on a wall that is three times its scatter is refused. [Whatever else a job cannot keep](../doubtful-inputs.md#what-the-readers-dropped) is named in the conversion.

**Test.** `test_a_mean_flow_through_a_wall_is_refused` and `test_what_a_job_cannot_keep_of_its_start_is_told_and_recorded`.

**Cost.** The check reads two more planes.
