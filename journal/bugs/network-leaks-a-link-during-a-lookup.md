# A network that ended during a name's lookup leaked the link

**Found by.** The address sanitizer, in the unit tests.

**How it showed.** `ALinkMayOutliveItsNetwork` leaked a few kilobytes in 57 runs of 60.

**Cause.** The lookup's thread left its result in a queue that nobody read any more. That result owned the link, which owned the queue.

**Fix.** A greeting that is abandoned lets go of its link.

**Test.** The same one, under that sanitizer. It then leaked in none of 60 runs.

**Cost.** None.
