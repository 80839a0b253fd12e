# Two ordinary starts were taken for a restore

**Found by.** A model that tested the fixes for copies from outside.

**How it showed.** The coordinator waited for a dead worker until `accept-loss`. Once, `chmod -R` had run on its folder while it
was up. Once, its folder had been moved under 0.2.0, long before the upgrade.

**Cause.** `chmod` changes the stamp's time. And 0.2.0 never writes a lone coordinator's `disk.json` again, so it stays a copy's.

**Fix.** A running coordinator stamps again when its stamp has changed. The second is left as a cost, which the manual gives:
a backup of that folder has the same `disk.json`, and must be known.

**Test.** `test_a_running_coordinator_stamps_its_folder_again_after_chmod` in `tests/system/test_witnesses.py`.

**Cost.** None more.
