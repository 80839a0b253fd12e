# `amend --set` undid an order that came while it ran

**Found by.** A model that checked clients' records against the promises.

**How it showed.** With no fault, `amend --set` and `extend` both exited 0, and the job kept its old end, in 17 pairs of
30.

**Cause.** The command read the case, changed a key and sent the whole text, with nothing to compare.

**Fix.** A hold gives the case's `edition`, and `amend` sends it back. The leader answers 412 if the case has changed,
and the command reads it again.

**Test.** `test_amend_keeps_the_orders_that_come_while_it_runs` in `tests/system/test_late_requests.py`.

**Cost.** None.
