# A refused sweep left most of its jobs

**Found by.** A model that tested the queue and stuck jobs from outside.

**How it showed.** A sweep that took its user past 1,000 jobs exited with 3, and left 999 members in the queue.

**Cause.** Each member's dry run counted only the jobs that existed.

**Fix.** A dry run says how many new members come before it (`behind`). A sweep is still many requests, so the same
user's other submissions can fill the limit between its check and its last member.

**Test.** `test_a_sweep_beyond_a_users_limit_submits_nothing` in `tests/system/test_queue_refusals.py`.

**Cost.** None.
