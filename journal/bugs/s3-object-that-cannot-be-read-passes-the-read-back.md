# A file that could not be read passed its read-back

**Found by.** A model that tested kept copies and packs on the real programs.

**How it showed.** A shard for which S3 answered 500 was never written again, and nothing warned.

**Cause.** The scrubber only logged any error that was not damage, and reported the round as done.

**Fix.** Each dataset gets one of three verdicts. An unread one shows in `status`, keeps the scrub owed, and is written again if
the cluster has it. Otherwise it is read again at each interval.

**Test.** `KeptCopies.ASaveThatWasNotReadBackStaysAndWarnsUntilThereIsAVerdict` and
`S3Answers.AListedKeyThatIsNotGivenIsUnreadable`.

**Cost.** None.
