# With a target, a job's records piled up

**Found by.** A model that built the kept copies, by reading.

**How it showed.** A job with probes gained a dataset with each save, if it saved often or its target was down.

**Cause.** Only one join was adopted for each copy.

**Fix.** [Joins have errands of their own, and wait for the target only so long](../kept-copies.md#coming-back).

**Test.** The two `KeptCopies.RecordsStayFew` tests.
