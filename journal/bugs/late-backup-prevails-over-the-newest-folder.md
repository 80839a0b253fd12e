# A backup that restarted at the wrong moment prevailed over the newest folder

**Found by.** Seed 53 of `test_seeded_recoveries.py`, in its second run of 60.

**How it showed.** The newest of five folders was set aside, and the cluster asked for it to be put back.

**Cause.** One backup was off as the newest prevailed, and so kept its records. When the newest went on alone, and so was doubted, that
backup passed for newer: it had run without workers, and witnessed high ages.

**Fix.** An outdated copy also gives way to a sole survivor. A disk prevails by the vouched ages that it has seen.

**Test.** `test_a_backup_that_has_run_gives_way_to_a_survivor_that_started_first`, `Disk.ABackupThatHasOnlyAgedDoesNotPrevailOverASurvivor`.

**Cost.** None.
