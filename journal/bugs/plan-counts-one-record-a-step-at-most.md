# `plan` counted one record a step at most

**Found by.** A model that used 0.3.0 as a researcher would.

**How it showed.** It gave 29.5 MB for planes of 118 MB, so a job could be admitted and then pause for room.

**Cause.** The count of records was capped at one a step, though `every_time` may be a quarter of a step.

**Fix.** The cap is gone, for `plan` and for the leader's reckoning of room.

**Test.** `KeptData.APlaneThatIsRecordedSeveralTimesAStepCountsEachRecord`.
