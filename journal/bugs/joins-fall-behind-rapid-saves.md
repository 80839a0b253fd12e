# Joins fall behind a job that saves many times a second

**Found by.** A model that tested [kept copies](../leads/kept-copies.md).

**How it showed.** A tiny job that saved twelve times a second had 1,236 datasets of records after 130 s.

**Cause.** A job has one join at a time, of at most 64 parts, and each takes several rounds of the leader.

**Fix.** None. More parts would only move the limit, and make each task and record larger. Nothing is lost.

**Test.** `Joins.KnownIssueKeepUpWithAJobThatSavesManyTimesASecond`, which is expected to fail.
