# A resumed upload took another file's field after a restore

**Found by.** A model that tested the coordinators and the operator's procedures from outside.

**How it showed.** A `submit` that was run again sent nothing, and its job began from another case's field.

**Cause.** An upload was named by the term and a counter, and both are used again after a restore.

**Fix.** It is named by the microsecond at which the term began, as the workers' marks are.

**Test.** `UploadsHaveOtherNamesThoughTermsAreCountedAgain` in `tests/unit/leader/losses_test.cpp`.

**Cost.** None.
