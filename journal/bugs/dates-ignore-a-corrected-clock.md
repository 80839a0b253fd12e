# Dates ignored a clock that was set right

**Found by.** A model that tested the coordinators and the operator's procedures from outside.

**How it showed.** They stayed six hours old for the rest of the term.

**Cause.** The system's clock was read once, as the term began.

**Fix.** It is read at every tick. The steady dates that order restarts and saves do not jump with it.

**Test.** `Dates.FollowAClockThatIsSetRight` in `tests/unit/leader/losses_test.cpp`.

**Cost.** None.
