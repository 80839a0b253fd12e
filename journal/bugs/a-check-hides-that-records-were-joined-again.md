# `logs` could omit that lost records had been joined again

**Found by.** CI, in which `test_records_that_were_joined_in_an_outage_are_computed_again` once never saw "joined again". A model then ran ten copies
of it at once on a busy machine, and one failed in the same way.

**How it showed.** The workers wrote both shards, the job became whole, and its kept copy was mended from them. Only the notice was missing.

**Cause.** The new files have the names of the lost ones. If a check of the old copies finds them before the workers' last report is taken, the
records are no longer lost, and their rewrite is dropped without a word. The real logs do not name that check, but the leader's simulation does just this
when the reports are held back.

**Fix.** The notice is also given when a rewrite is dropped because its records have become readable.

**Test.** `KeptCopies.RecordsAreToldToBeJoinedAgainThoughACheckFindsThemBeforeTheirReport`.

**Cost.** If an absent worker returns with the records during their rewrite, that is told in the same words.

**Wrong guesses.** That [routine saves crowded the notice out](saves-crowd-notices-out-of-the-log.md), that a stray signal had killed a worker, and that the rebuild was slow.
