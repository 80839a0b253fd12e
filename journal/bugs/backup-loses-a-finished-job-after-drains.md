# A backup lost a finished job whose save had moved

**Found by.** A model that tested the coordinators and the operator's procedures from outside.

**How it showed.** Its workers had been drained since the backup. Whole copies lay on the new ones, yet `export` failed.

**Cause.** The restored manifest named the old workers, and inventories could only take copies away.

**Fix.** Repair now asks the workers that list a weak dataset for their files, has those checked, and enters them in the
manifest.

**Test.** `test_a_backup_brings_back_a_job_whose_save_has_moved_since` in `tests/system/test_restores.py`, and
`Repair.CopiesThatWereReplacedAreFoundAgainWhenTheyAreNeeded`.

**Cost.** None.
