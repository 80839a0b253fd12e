# A waiting request outlived its token

**Found by.** A model that tested the operator's tools.

**How it showed.** A request for rows was answered with steps computed many seconds after its user was removed.

**Cause.** The token was checked only before the wait.

**Fix.** It is checked again before any answer, and the wait ends when it is revoked.

**Test.** `test_a_waiting_request_ends_with_its_token`.

**Cost.** None.
