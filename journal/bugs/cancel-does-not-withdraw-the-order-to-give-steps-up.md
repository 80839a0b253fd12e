# `cancel` did not withdraw the order to give steps up

**Found by.** A model that tested the fixes of trials, as a lead. The leader's simulation then showed it.

**How it showed.** A cancelled job that lacked its save was given `resume --new-realisation`, and at once `cancel`. That
exited 0, but the break followed, although the save's machine was only down.

**Cause.** The job had not yet gone back, so `cancel` found nothing to stop. The fix that let such a job take the order caused this.

**Fix.** `cancel` always withdraws the order.

**Test.** `WeakSaves.ACancelWithdrawsTheOrderToGiveStepsUp`.

**Cost.** None.
