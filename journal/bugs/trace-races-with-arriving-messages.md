# A benchmark's trace raced with arriving messages

**Found by.** The system tests under the thread sanitizer.

**How it showed.** As a report from each rank of `bench --trace`. No crash was seen.

**Cause.** The tracer was set while the team's handlers could run, and they read it without the lock.

**Fix.** An atomic flag publishes it.

**Test.** `test_the_critical_path_of_a_trace_is_as_long_as_the_steps`, which CI now runs under the sanitizers.

**Cost.** None.
