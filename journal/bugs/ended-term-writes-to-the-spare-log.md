# A term that had ended still wrote to the spare log

**Found by.** A model that tested the fixes to the coordinators, by reading.

**How it showed.** A change of a user that waited behind a failed commit was refused, yet was in a lone coordinator's spare
log, under the number of the failed one. It was seen only in a unit test.

**Cause.** The spare log is written before etcd, and only etcd's write checked the term.

**Fix.** The term is checked before the log is added to or begun again.

**Test.** `SpareLog.TakesNothingFromATermThatHasEnded`.

**Cost.** None.
