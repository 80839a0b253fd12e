# Pre-empted workers took the saves with them

**Found by.** A model that studied the failures of large clusters.

**How it showed.** Five of 16 workers had 30 s of notice, exited within 4 s, and two jobs were lost.

**Cause.** SIGTERM forced a save onto the same workers, and moved nothing else.

**Fix.** With `--ephemeral` it is [a drain](../ephemeral-workers.md). Without, the save avoids the workers that stop.

**Test.** `ephemeral_test.cpp` and `test_ephemeral_workers.py`.

**Cost.** One more option.
