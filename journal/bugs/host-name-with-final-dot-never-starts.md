# A host name with a final dot never worked

**Found by.** A model that tested the coordinators and the operator's procedures from outside.

**How it showed.** The coordinator could not reach its own etcd, and nothing said why.

**Cause.** TLS forbids the dot in a server's name.

**Fix.** `cluster init` and `cluster replace` refuse it, and say what to write. Dropping it in silence could make the
name resolve to another machine.

**Test.** `test_a_host_name_with_a_final_dot_is_refused` in `tests/system/test_sick_coordinators.py`.

**Cost.** None.
