# A backup that was tried out deletes saves unasked

**Found by.** A model that tested the operator's tools.

**How it showed.** A restore was rehearsed on copies, with `accept-loss`. The real cluster then finished a job. When its coordinator was later started on that backup, the workers deleted the job's save at once, with no complaint.

**Cause.** Every mark of an earlier era counted as given up, even one that was made after the loss had been accepted.

**Fix.** A mark has a date, and an era has the date up to which it gave the earlier ones up. A later mark refutes the leader. The date of acceptance is at least that of every mark heard, so a wrong clock can cost another `accept-loss`, but not an endless series.
Comparing counts of commits would need no clock. It was dropped, because a worker that was off during `accept-loss` often has a slightly later mark than the others, and would stop the cluster again.

**Test.** `Timeline.ALossThatWasAcceptedInADrillGivesUpNothingSavedAfterIt`.

**Cost.** Two more numbers in each mark. Marks of 0.4.0 read them as 0.
