# An upgrade gave old workers a case that they could not read

**Found by.** A model that tested the coordinators and the operator's procedures from outside.

**How it showed.** A job in mixed precision was tried on them again and again.

**Cause.** The version of cases had risen, and that of assignments had not.

**Fix.** Staffing also asks whether a build reads the case's version.

**Test.** `ACaseOfALaterVersionGoesToTheFewerWorkersThatReadIt` in `tests/unit/leader/releases_test.cpp`.

**Cost.** With too few new workers such a job is refused until they have been restarted.
