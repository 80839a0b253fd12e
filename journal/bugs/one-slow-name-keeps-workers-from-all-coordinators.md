# One name that timed out hid all the coordinators

**Found by.** A model that tested the coordinators and the operator's procedures from outside.

**How it showed.** A worker never reached the two that were up.

**Cause.** Asio looks up all names on one thread, and a look-up cannot be cancelled.

**Fix.** Each has a thread of its own.

**Test.** `test_a_name_that_never_resolves_hides_no_other_coordinator` in `tests/system/test_sick_coordinators.py`.

**Cost.** None.
