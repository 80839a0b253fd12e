# A job's list of legs had no bound

**Found by.** A model that read the rewritten fallback. It was a lead, which the leader's simulation then showed.

**How it showed.** While a job kept a fallback, each change of layout, build or `[output]` added a whole case to its record.

**Cause.** Legs went only with the fallback.

**Fix.** Beyond 200 legs the job's [horizon](fallback-goes-after-a-million-steps.md) moves on. The fallback stays.

**Test.** `AJobThatIsAmendedWithoutEndHasABoundedRecordAndKeepsTheSafeOne` in `tests/unit/leader/weak_saves_test.cpp`.

**Cost.** Going back over more than 200 legs needs `resume --new-realisation`, and is a break.
