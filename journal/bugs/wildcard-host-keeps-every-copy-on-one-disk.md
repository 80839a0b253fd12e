# Every copy lay on one disk

**Found by.** A model that tested saves and repair from outside.

**How it showed.** With `--host 0.0.0.0` and a fixed port, or behind address translation, a save was one file while
`protection` said 3.

**Cause.** Each call reached the caller's own keeper. No request said whom it was for, so that keeper vouched for its
own file in every holder's name.

**Fix.** A request names its addressee, and any other keeper refuses it. A worker that listens on every address tells
the others the one that leads to the coordinators. Workers that share a private address still cannot reach each other:
their saves show their true protection, and `nodes` gives the cause.

**Test.** `AKeeperDoesNotAnswerForAnother` in `tests/unit/saving/verdicts_test.cpp`, and
`test_a_worker_that_listens_on_every_address_names_its_own` in `tests/system/test_repairs.py`.

**Cost.** None. Keepers of earlier releases ignore the addressee.
