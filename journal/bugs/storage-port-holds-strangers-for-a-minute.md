# The storage port held strangers for a minute

**Found by.** A model that tested orders, uploads and the HTTP API from outside.

**How it showed.** A silent caller kept a thread for 60 s, where the manual says 15.

**Cause.** The handshake had the patience of the requests, which also began anew with every byte.

**Fix.** It has a deadline of its own.

**Test.** `test_a_storage_port_drops_a_caller_that_proves_nothing` in `tests/system/test_hostile_requests.py`.

**Cost.** None.
