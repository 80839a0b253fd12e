# A snapshot time that had passed was ignored in silence

**Found by.** A model that tested the system from outside, as a lead.

**How it showed.** A second `run`, or `amend`, with a new snapshot time before the job's own time gave no snapshot and
no word.

**Cause.** Only times after the end were checked.

**Fix.** That field no longer exists, so no snapshot can be made. Both commands now name each such time. Times that the
job already listed are not named.

**Test.** `tests/system/test_passed_snapshots.py`.

**Cost.** A running job may still pass a time between the order and its next save, from which the order holds, and that
is not named.

**Tried and dropped.** A refusal would race with a running job, and would stop case files that work today.
