# A second trial wiped out what the first had agreed

**Found by.** A model that tested the fixes of trials on real clusters.

**How it showed.** Weak saves of two layouts were lost in an upgrade. The trial with the first layout agreed beyond a
branch's start, and the next, with the wanted layout, did not. `resume --new-realisation` then gave up every step since the
fallback, and the branch. The same order, given before the trials, lost nothing.

**Cause.** Two fixes undid each other. One keeps what the last trial agreed, and the other made the worse trial the last.
Their author had seen that this could happen, and wrongly judged it too rare to handle.

**Fix.** While saves are lost, no other layout follows a refuted trial with their own. After the order, a build with the
same fingerprint also saves at the end of each leg that agreed, so that the next leg is tried with its own layout.

**Test.** `WeakSavesEitherWay.ALateOrderKeepsWhatAgreedInTheLayoutOfTheLostSteps`.

**Cost.** Before the order, a trial still has one layout for all legs, since it may keep nothing on the way. So such a job
pauses and asks, although it may then come back without a break.
