# A branch began from an unconverted field during an upgrade

**Found by.** A model that tested upgrades and the operator's tools from outside.

**How it showed.** On workers of ce61c37 its turbulent energy was 36 times its parent's, with no warning.

**Cause.** They skipped the assignment's conversion, which they did not know.

**Fix.** A job that begins with a conversion goes only to a release that has them.

**Test.** `ABranchIsNotGivenToWorkersThatKnowNoConversion` in `tests/unit/leader/releases_test.cpp`.

**Cost.** It is refused until enough workers have been restarted.
