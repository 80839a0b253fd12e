# A start was scaled or reversed in silence

**Found by.** A model that studied a sudden change of the drive.

**How it showed.** From `pressure_gradient` 1 to 10 or -1, the bulk velocity went from 15.6 to 58.6 or -15.6 at step 1. No message or
result said so, and `summary.json` had `"scale": null`.

**Cause.** The conversion was described in the manual, and nowhere else.

**Fix.** One function puts a conversion into words. `plan`, `submit` and `run` print them, and the job keeps them for `status`, `logs`
and `summary.json`. A reversal needs `initial.turn_round`. [The default](../start-facts.md#the-default-when-the-drive-changes) has the options.

**Test.** `tests/system/test_told_starts.py`.

**Cost.** A case that relied on the reversal needs one more line.
