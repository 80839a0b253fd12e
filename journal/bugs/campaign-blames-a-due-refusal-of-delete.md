# The fault campaign blamed a due refusal of `delete`

**Found by.** CI, in one run of `test_the_promises_hold[study]`.

**How it showed.** From 11 to 16 s after three disks were lost, `delete` of a parent exited with 2, which broke `exit_statuses_are_true`.

**Cause.** `delete` refuses a job whose fallback a branch relies on. The check dated from before that, and took every `delete` for valid.

**Fix.** It allows that one refusal, and only within 30 s of a fault.

**Test.** `tests/faults/test_checks.py` has a record with that refusal and no fault, which must still be blamed.

**Cost.** None.
