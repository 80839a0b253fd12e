# Heartbeats can overrun a small leader (open)

**Found by.** A run on 1,000 machines, which [its own entry](../overloaded-leader.md) describes.

**How it showed.** With no fault, a one-core leader gave up sound workers and was deposed again and again.

**Cause.** A heartbeat costs such a core a millisecond. There are now 400 a second up to 1,000 workers, but 1,600 at
4,000.

**Fix.** None beyond that entry's, which has run only on 100 machines. A longer period would delay the notice of every
loss, and could not be tried at that size.

**Test.** `KnownIssueFourThousandWorkersBeatMoreOftenThanOneCoreCanHear` in `tests/unit/leader/scale_test.cpp`, which is
expected to fail. It shows the rate alone: the simulation has neither processor time nor elections.

**Cost.** None so far.
