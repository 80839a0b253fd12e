# A wide save stayed at three on 18 workers

**Found by.** A model that tested the fixes of saves and rebuilds.

**How it showed.** After 6 of 24 workers died, repair settled at 3 where a new save would have had 6.

**Cause.** A shard was never coded anew for more than full protection, and 15 + 5 needs 21 workers.

**Fix.** It is coded anew, into eight data fragments or more, for all that the cluster is asked to keep.

**Test.** `WideCode.ASaveIsCodedAnewWhenTooFewAreLeftForItsOwnCode`.

**Cost.** The old fragments take room beside the new until the dataset goes.
