# A dotted key crashed coordinators where stacks had no limit

**Found by.** A model that tested orders, uploads and the HTTP API from outside.

**How it showed.** A case of one key with 19,990 dots ended each coordinator that led.

**Cause.** The limit on dots suits a stack of 8 MiB, and under `ulimit -s unlimited` glibc gives a thread 2 MiB.

**Fix.** The program gives every thread at least 8 MiB.

**Test.** `test_the_deepest_case_is_refused_where_stacks_have_no_limit` in `tests/system/test_hostile_requests.py`.

**Cost.** None.
