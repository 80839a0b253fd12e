# Lifted peaks raised the drag of random ground

**Found by.** A model that tested the fixes of the step.

**How it showed.** The drag was 8% above that of 0.4.0, and further from a finer grid's. No release had this bug.

**Cause.** The first fix of [thin fences](wind-blows-through-a-thin-mapped-fence.md) took every local peak for a fence. That is a third of the cells of random roughness.

**Fix.** That was undone.

**Test.** `Ground.RandomRoughnessHasNoCliffAndStaysBilinear`.

**Cost.** None.
