# Renewing the keys threw away the copy under way

**Found by.** A model that tested kept copies and packs on the real programs.

**How it showed.** A copy that took longer than the keys lasted was never finished.

**Cause.** Naming a target ended every errand, even at the same address.

**Fix.** Errands go on. The new keys reach each worker at work, and sign its next request.

**What lost.** Beginning the same save again. All workers write at once, so each shard takes as long as the whole copy.

**Test.** `KeptCopies.ACopyGoesOnWithRenewedKeys`, and `test_a_shard_that_is_under_way_goes_on_with_renewed_keys` in
`tests/system/test_kept_doubts.py`.

**Cost.** None.
