# A stalled `unpack` deleted the job that its retry had made

**Found by.** A model that tested the operator's tools.

**How it showed.** The first try woke after the second had finished and the place had been removed. It deleted the finished job.

**Cause.** It cleaned up with a plain `delete`.

**Fix.** A stage `abandon` deletes the job only while it is being unpacked. If it is whole, the late try succeeds too.

**Test.** `test_unpack_gives_nothing_up_on_a_guess` in `tests/system/test_kept_doubts.py`.

**Cost.** None.
