# An order that was given up undoes a later one (open)

**Found by.** The model that fixed late requests, by reading the code.

**How it showed.** No try of an `extend` was answered, and the command exited 1. A second `extend` was acknowledged. A
try of the first then arrived, and set the end back.

**Cause.** Keys tell a repeat from a new order, but not which of two orders was made first.

**Fix.** None yet. Each command would have to fetch a number from the leader before its order, and each record refuse
numbers below the last it took. That changes every order's protocol, and was not attempted. The clients' clocks cannot
serve, since they may differ by more than a try is delayed.

**Test.** `test_an_order_that_was_given_up_undoes_no_later_one` in `tests/system/test_late_and_split.py`, expected to fail.
