# A damaged coordinator was shown as `up` just before it gave up its vote

**Found by.** The check for [a damaged record that spreads](damaged-record-spreads-to-a-new-disk.md), which failed twice
when it was run again on a busy machine.

**How it showed.** `nodes` showed all three `up`, so another's disk was replaced. In that moment the first found its damage
and left to fetch the records again. The third was left alone, and needed `sole-survivor`.

**Cause.** `up` meant only that it had a quorum, which comes before the first check of its records.

**Fix.** It is `joining` until that check has passed, and while it is damaged and another is not.

**Test.** `test_one_that_must_fetch_its_records_again_is_never_shown_as_up` in `tests/system/test_damaged_records.py`.

**Cost.** Each step of a rolling restart waits for one reading of the records.
