# Trouble that had passed hid a later stall

**Found by.** A model that tested the solver's jobs under faults from outside. It was a lead, which the leader's
simulation then showed.

**How it showed.** Once a rank had reported trouble and then been reported sound, its job was never again checked for
stalls or deaf workers.

**Cause.** `trouble_since` was never cleared.

**Fix.** It is cleared when no rank is in trouble.

**Test.** `TroubleThatHasPassedDoesNotHideALaterStall` in `tests/unit/leader/blame_test.cpp`.

**Cost.** None.
