# The hook missed the end of an unpacked job

**Found by.** A model that tested the operator's tools.

**How it showed.** It was told only that the job was paused for unpacking.

**Cause.** The pack's record replaced the events that waited, so the next got the number of one that the hook still had.

**Fix.** Those events, and the marks of orders, are carried over.

**Test.** `Unpacking.ItsEndDoesNotTakeTheNumberOfAnEventThatTheHookStillHas`.

**Cost.** None.
