# The velocity was checked before its last use

**Found by.** A model that was reading the sweep for its speed. No release had the fault.

**How it showed.** It was never seen. A bit that flipped in a plane between the first stage and the second would have changed the
step with no alarm. In a deep band that is some milliseconds. A flip between steps was caught.

**Cause.** The check followed the first stage, but the second reads the same plane as its `older`.

**Fix.** The check follows the second stage.

**Test.** None can place a flip in that gap. Only the random flips of `docs/wrong-bits.md` reach it.

**Cost.** None that was measured.
