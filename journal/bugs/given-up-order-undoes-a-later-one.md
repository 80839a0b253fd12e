# An order that was given up undid a later one

**Found by.** The model that fixed late requests, by reading the code.

**How it showed.** No try of an `extend` was answered, and the command exited 1. A second `extend` was acknowledged. A
try of the first then arrived, and set the end back. So could a `cancel`, a `drain` or a `user remove`.

**Cause.** Keys tell a repeat from a new order, but not which of two orders was made first.

**Fix.** A command first asks the leader for the present turn, which is its term and a count of its requests. Each job
and worker, and the list of users, keeps the turn of its last order, and refuses one that was made before that. A command
that is still waiting then makes its order anew. The clients' clocks could not serve, since they may differ by more than
a try is delayed. A client that sends neither key nor turn cannot be protected: its late try has the very bytes of a new
order.

**Test.** `test_an_order_that_was_given_up_undoes_no_later_one` and `test_an_order_that_another_overtakes_is_made_anew`
in `tests/system/test_late_and_split.py`.

**Cost.** One more request for each order, on the same connection.
