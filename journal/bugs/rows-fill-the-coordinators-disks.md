# Jobs go on until their rows have filled the coordinators' disks

**Found by.** A model that read the manual's limits.

**How it showed.** Jobs are started, and go on, however little room the coordinators have. Once a majority are full there is
no quorum until the administrator makes room. Nothing is lost.

**Cause.** Only the workers' disks are reckoned.

**Fix.** One was tried, and undone. Jobs saved and waited while a majority of the coordinators had under 132 MB free. A model that tested it
from outside found two faults. etcd keeps 228 MB for good once it has begun its second log, so a coordinator with the manual's 300 MB held every job, with
nothing left to delete, and a `run` with 240 MB free never started. And a coordinator that was down counted as having room.

Both faults could be mended, but each rule that was then considered still holds a job that could run, so none was built:

| Hold a job if a majority cannot be made of coordinators that | But |
| --- | --- |
| Have room for etcd's next log, 66 MB | etcd makes each log in advance, so it goes on below that, and a short job finishes |
| Have room for all its rows | A huge count of steps means "until I stop it", and a job that ends by time or convergence has no count |
| Have room for either | A job without an end still runs until etcd has filled the logs that it has |
| Can store its next rows | That is when it stops now |

Later, [a lower floor](../room-for-records.md) was built, at which every job saves and waits.

**Test.** `test_a_job_is_not_started_while_the_coordinator_has_no_room_for_its_rows` in `tests/system/test_sick_coordinators.py`.

**Cost.** None.
