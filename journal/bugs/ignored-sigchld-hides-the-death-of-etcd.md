# An ignored SIGCHLD hid the death of etcd

**Found by.** A model that tested the coordinators and the operator's procedures from outside.

**How it showed.** It was never started again.

**Cause.** The signal stays ignored through `exec`, and `waitpid` then fails.

**Fix.** The program resets it as it starts.

**Test.** `test_etcd_is_started_again_though_the_launcher_ignored_sigchld` in `tests/system/test_sick_coordinators.py`.

**Cost.** None.
