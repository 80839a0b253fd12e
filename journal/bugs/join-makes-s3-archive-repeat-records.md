# A join made an archive send the same records to S3 twice

**Found by.** A model that tested the clients and connectors.

**How it showed.** Two batches shared steps, though nothing had been interrupted.

**Cause.** The records were joined with later ones while they were sent, so `forget` freed nothing.

**Fix.** A batch leaves out the steps that this process has sent. Holding joins back was not built, since holds do not
outlast a change of leader. A batch is now named by its first record, and replaces earlier commands' batches within it,
once their times are found in it.

**Test.** `records_that_are_joined_while_a_batch_is_sent` and `a_batch_takes_the_place` in `test_results_in_s3.py`.
