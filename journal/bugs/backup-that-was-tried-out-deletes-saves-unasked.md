# A backup that was tried out deletes saves unasked

**Found by.** A model that tested the operator's tools.

**How it showed.** A restore was rehearsed on copies, with `accept-loss`. The real cluster then finished a job. When its coordinator was later started on that backup, the workers deleted the job's save at once, with no complaint.

**Cause.** Every mark of an earlier era counted as given up, even one that was made after the loss had been accepted.

**Fix.** A mark has a date, which rises with each commit. `accept-loss` gives up the marks up to the latest that has been heard, and a later one refutes the leader again.
The first version gave up all until the date of the order, so that a worker which was off could never stop the cluster again. A model that tested it left the real cluster idle after the drill. Its marks stayed older than the order, and the save was deleted.

**Test.** `Timeline.ALossThatWasAcceptedInADrillGivesUpNothingThatTheDrillDidNotSee`.

**Cost.** If the worker with the latest mark was off during `accept-loss`, its return [can need another](second-accept-loss-with-every-worker-up.md). Marks have more numbers, which those of 0.4.0 read as 0.
