# A clock that was set back made kept copies without end

**Found by.** A model that tested the operator's tools.

**How it showed.** If the clock was fast at `cluster keep`, the next leader copied every job each second.

**Cause.** A new leader's steady date passed only some of the stored ones, and not the date when the target was named.

**Fix.** It also passes those of the target, the generations, the tickets, the background check and the speeds.

**Test.** `KeptCopies.AClockThatIsSetBackMakesNoMoreOfThem`.

**Cost.** None.
