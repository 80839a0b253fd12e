# A worker that was cut off honoured a removed user's right

**Found by.** The model that made revocations end rights, by reading the code.

**How it showed.** A user was removed while a worker did not hear from the leader. With a right given before, a command
still fetched that job's field from the worker. A right lasts ten minutes. A worker that had just started again honoured
it too, until its first orders.

**Cause.** A worker learnt of a revocation only from the leader's orders, and took silence for no news.

**Fix.** A worker honours rights only for 12 s from a heartbeat that the leader has heard. The orders echo the worker's
own clock, since timing from their arrival would let orders that waited in a frozen worker's socket renew the lease.
Removing or replacing a token returns once every worker has confirmed the new era, or its lease has run out.

**Test.** `test_a_right_that_a_removed_user_has_kept_is_void` in `tests/system/test_late_and_split.py`, and
`Rights.NoneIsHonouredOnceTheLeadersWordHasLapsed`.

**Cost.** A transfer waits once there has been no leader for 12 s. `user remove` takes up to 12 s beside a worker that
has just fallen silent.
