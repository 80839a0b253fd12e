# In mid-upgrade, `nodes` hid why a worker stayed draining

**Found by.** A model that tested the operator's tools.

**How it showed.** The note of a worker of the rarer build said only that its build differs. That also hid a full or hung disk.

**Cause.** That note took the place of any other.

**Fix.** Both are shown.

**Test.** `Releases.AWorkerOfTheRarerBuildStillSaysWhatElseIsWrongWithIt`.

**Cost.** None.
