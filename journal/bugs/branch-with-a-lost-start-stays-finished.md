# A branch that had lost its start too stayed `finished`, and offered no way out

**Found by.** A model whose trial of other bits ran the stored clusters' tests without the arithmetic of 0.3.0 for the first time.

**How it showed.** A branch of a weak save lost its own last save and that start. No worker had the arithmetic to make either
again. The parent paused and said how to branch. The branch stayed `finished` with an empty `reason`, and only a warning told of the loss.

**Cause.** A finished job pauses only if something earlier can be read, so that it does not whenever all machines are off. The
rule looked only at the job's own saves and start. A branch leaves its start to the parent's rebuild, which here could never come.

**Fix.** If the parent cannot make the start again either, and has something earlier to offer, the branch pauses and offers that.

**Test.** `test_a_fallback_still_serves_when_the_weak_save_is_lost`, which now also runs with other round-off.

A second test failed in that trial by its own fault. It branched from step 20, though the replay had replaced that fallback
and the job offered step 60. It now takes the step from the `reason`.
