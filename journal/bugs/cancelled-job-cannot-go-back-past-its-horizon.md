# A cancelled job cannot be told to go back past its horizon (open)

**Found by.** A third model that tried to break the rewritten fallback on real clusters.

**How it showed.** Its weak save was lost, and its safe one was too far back to repeat. `resume --new-realisation` exited 2.
A new job from the safe save's step works.

**Cause.** `resume` takes a cancelled job only once it has gone back, and it goes back that far only on that order.

**Fix.** None was tried.

**Test.** `WeakSaves.KnownIssueACancelledJobCannotBeToldToGoBackAMillionSteps` is expected to fail.
