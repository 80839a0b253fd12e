# Routine saves crowded notices of losses and repairs out of `logs`

**Found by.** A model that read the code, after `test_records_that_were_joined_in_an_outage_are_computed_again` once
never saw "joined again" in CI.

**How it showed.** That a kept copy was damaged, or that lost output was computed again, left the job's log after 20
more saves, or after a rebuild had made 20 more datasets. The manual promised the last 300 events.

**Cause.** All of these had the kind `save`, of which 20 are kept. And a long rebuild makes hundreds of attempts, whose
lines had no limit and displaced all the rest.

**Fix.** Notices have the kind `data`, of which 60 are kept. A rebuild's attempts have the kind `rebuild`, and the
datasets that it makes `remade`, with 20 each. The manual gives the limits. Keeping the last 300 of any kind would lose the notices too,
only later, and would store 300 lines with every save.

**Test.** `KeptCopies.RoutineEventsCrowdNoNoticeOfALossOrARepairOutOfTheLog`. It fails on f0d06fa7.

**Cost.** A script that selects these lines by the kind `save` or `attempt` must name the new kinds.

**Wrong guess.** That this is what CI met. In the logs of eight runs, only one event follows "joined again".
[The notice was never given](a-check-hides-that-records-were-joined-again.md).

**Left.** The two notices that a fallback gives up room keep the kind `save`. On tight disks they can come with every save, and would crowd out losses.
