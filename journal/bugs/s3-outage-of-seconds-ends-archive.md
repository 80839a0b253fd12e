# Three seconds of 503 ended an archive

**Found by.** A model that tried the program against what real sites do.

**How it showed.** `archive` exited 1 when a gateway restarted, and the job's output then stayed on the workers.

**Cause.** Every error but SlowDown got four tries, within 1.4 s.

**Fix.** Once the server has answered at all, a failure that may pass is tried again, with pauses of up to 26 s, and the user is
told each minute. `export` waits ten minutes, and `archive` without end, as it does for the cluster. A wrong endpoint still fails at
once. Kept copies keep their few tries, since the leader repeats the whole copy.

**Test.** `an_outage_is_waited_out` in `test_results_in_s3.py`, and `S3Answers.AnOutageIsWaitedOutIfAskedButARefusalIsNot`.

**Cost.** An object for which the server always answers 500 holds an archive up, where it used to end it.
