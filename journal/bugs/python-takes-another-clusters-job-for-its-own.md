# Python took another cluster's job for its own

**Found by.** A model that tested the clients and connectors.

**How it showed.** `wait` returned while the job ran, and `delete` deleted the job of that id here.

**Cause.** Only the id was used, also for equality.

**Fix.** `wait` asks each job's own cluster. The other methods compare the date of submission, and refuse a foreign job
or status. Comparing folders alone would refuse an administrator who is given a user's job.

**Test.** `python_tells_one_clusters_job` in `test_meant_inputs.py`.

**Cost.** One more request for each status that is given to `cancel` or `delete`.
