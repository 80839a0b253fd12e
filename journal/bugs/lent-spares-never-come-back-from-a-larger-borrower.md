# Spares never came back from a larger borrower

**Found by.** A model that checked a record of clients' requests against the promises.

**How it showed.** After a drain, a large job had two pencils on one machine for good.

**Cause.** Only borrowers no larger than the count of spares were stopped.

**Fix.** A larger one is stopped too, for a rank that must move, is slow or shares a worker.

**Test.** `ADrainRecallsSparesFromABorrowerThatHasMoreWorkersThanThose`.

**Cost.** Such a borrower saves and queues again.
