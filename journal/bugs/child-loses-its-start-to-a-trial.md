# A branch's start was replaced by a save with other bits

**Found by.** A model that read the rewritten fallback, and tried to break it on real clusters.

**How it showed.** The parent passed a trial while the machines with the start were off. The branch took that save,
could not repeat its own steps, and its true start was deleted when they returned.

**Cause.** Any readable save of the same step was taken.

**Fix.** The parent notes its last trial. A save from after that replaces a start only once the start cannot return. The
branch may then still fail to repeat its steps, and need a break.

**Test.** `WeakSaves.AStartThatMayReturnIsNotReplacedByOneWithOtherBits`.

**Cost.** The parent keeps that save meanwhile.
