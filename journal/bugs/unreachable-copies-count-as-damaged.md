# Copies that were out of reach counted as damaged

**Found by.** A model that tested the first fixes of the coordinators' store from outside.

**How it showed.** One copy of some rows was damaged, one coordinator down and one paused. The leader declared the rows
lost, and later sealed that over the sound copies.

**Cause.** Our own fix. A failure to read another's copy was only logged.

**Fix.** Nothing counts as lost unless every copy has been read. Otherwise the term ends, and commands give the reason.
A coordinator that knows itself damaged lets the others claim first.

**Test.** `NothingCountsAsLostWhileACopyIsOutOfReach` in `tests/unit/coordinator/damage_test.cpp`.

**Cost.** With one entry damaged on two coordinators, none leads without the third.
