# Errors missed a memory that outlasts the batches

**Found by.** The model that first mended the errors of slow means.

**How it showed.** Two errors covered the truth only 81 to 92% of the time for Ekman layers, farms and scalars' variances.

**Cause.** Batches were taken to be independent. A scalar's variance goes as the square of its wandering mean, but had no floor.
The bulk's floor took a map's linear drag, and even its force, to grow as the speed squared.

**Fix.** [The survey](../slow-means.md#memory-between-batches) describes the widening and the floors.

**Test.** `Convergence.ErrorsCoverAMemoryThatOutlastsTheBatches`, `Convergence.ABulkVelocityWandersTwiceAsFarAgainstALinearDrag`
and `test_a_scalars_variance_is_as_unsure_as_the_square_of_its_mean`.

**Cost.** Errors are about a third larger, so a given error takes up to 2.5 times as long.

**Left.** A memory of a quarter of the span is covered only 85 to 92% of the time (`Convergence.KnownIssue...`), since so short a span often looks
like one without any. [Four stronger corrections were tried](../slow-means.md#a-third-survey). With eight batches none passed 86.2%,
though each made errors without a memory 1.6 times too wide.
