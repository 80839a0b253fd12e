# A wind farm's backlog of rows stopped every command

**Found by.** A model that tested the operator's tools.

**How it showed.** After the coordinators were away, and with slow disks, no order was answered until the farm had caught up.

**Cause.** A heartbeat brought 2,000 rows, and a commit took 133 of them. Records are written in order, so the job never left the
front. The worker could also hold 100,000 such rows, which is gigabytes.

**Fix.** A heartbeat brings fewer values than a commit takes, and the next follow once those are stored. So a job leaves the front
after one commit, and jobs take turns. Sending a job to the back was not needed, and would break the order on which replies rest.
A solver waits at 2.5 million unstored values.

**Test.** `AttemptRunTest.SendsNoMoreOfAFarmsRowsThanOneCommitTakes`. The limit on unstored values has no test.

**Cost.** A farm of 400 turbines goes on for about 6,000 steps without a quorum. An order can wait one commit for each job with a
backlog.
