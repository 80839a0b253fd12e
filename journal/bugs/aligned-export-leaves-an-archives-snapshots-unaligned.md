# An aligned export left an archive's snapshots as they were

**Found by.** A model that tested the clients and connectors.

**How it showed.** It exited 0 with no word.

**Cause.** No export replaced a whole snapshot in an archive's folder.

**Fix.** A whole, aligned one does, and the first is kept in `earlier`. A reduced one still replaces none.

**Test.** `an_archived_snapshot_is_aligned_on_request` in `test_meant_inputs.py`.
