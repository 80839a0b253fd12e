# A table that began after the end was accepted

**Found by.** A model that tested the flows and their branches.

**Symptom.** A record in epoch seconds did nothing, without a word.

**Cause.** No table's times were compared with the end.

**Fix.** A new job is refused if a table first changes after 1,000 times its end, and after time 100,000. Any other table that the job does
not reach gets a warning. To refuse those would stop trials, and spin-ups that are extended later.

**Test.** `test_a_table_that_the_job_does_not_reach_is_told_of_or_refused`.
