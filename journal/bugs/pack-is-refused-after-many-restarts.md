# `pack` is refused after many restarts

**Found by.** A model that tested the fixes of packs.

**How it showed.** After 101 attempts, `pack` refused to replace the job's own earlier pack, though nothing had been restored.

**Cause.** `accounts_for_output` takes an attempt that has left the history of 100 for a restore. It then compares the output's checksums, which differ after a join or an archive.

**Fix.** None yet. The check stays, since without it a pack's only snapshots could be lost.

**Test.** `test_a_pack_is_replaced_after_a_hundred_attempts`, which is expected to fail.
