# An archive that waited through a restore skipped snapshots

**Found by.** A model that tested the fixes to orders and result folders from outside.

**How it showed.** The cluster was put back while `archive` waited, and the job took its snapshots again in another
layout. The archive never fetched those at steps that it had seen before, and exited 0.

**Cause.** It remembered steps, for as long as it ran.

**Fix.** It forgets them when the job's history shows that it has been put back, and forgets any that is no longer listed.

**Test.** `test_an_archive_that_waits_through_a_restore_takes_snapshots_again` in `tests/system/test_repeated_results.py`.

**Cost.** None.
