# An upload's scalar was dropped if its capitals differed

**Found by.** A model that tested the clients and the HTTP API from outside.

**How it showed.** An upload with `scalar_Heat` started a case with "heat" from that scalar's default, in silence.

**Cause.** Only the client matched names whatever their capitals, and the solvers look for the case's own.

**Fix.** The leader refuses such a job, and gives both names.

**Test.** `Uploads.AScalarIsNotDroppedForItsCapitals`.

**Cost.** None.
