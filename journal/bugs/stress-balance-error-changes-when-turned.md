# `stress_balance_error` changes when a case is turned

**Found by.** A model that was fixing other statistics which depended on the wind's direction.

**How it showed.** A Couette flow that is still starting has a large error if its wall slides along x, and none if it
slides along z.

**Cause.** Only the stress along x is balanced.

**Fix.** None yet. The stress along z needs vw, which only the costly samples have, and its noise would hold up the
verdict. A drift along z is still caught by the bulk velocity along z and by the mean flow's energy.

**Test.** `test_the_error_of_the_stress_balance_stays_when_a_case_is_turned` in `tests/system/test_flow_statistics.py`,
which is expected to fail.
