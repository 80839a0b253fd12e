# A user's file among the snapshots broke Python

**Found by.** A model that used 0.3.0 as a researcher would.

**How it showed.** With `step_000000003_vorticity.h5` in the folder, `snapshots()` raised ValueError.

**Cause.** Every `step_*.h5` was taken for a snapshot.

**Fix.** A file counts only if its name is the very one that an export gives that step.

**Test.** `test_a_users_files_among_the_snapshots_are_passed_over`.
