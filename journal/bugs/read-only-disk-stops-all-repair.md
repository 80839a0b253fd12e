# A read-only disk stopped all repair

**Found by.** A model that tested saves and repair from outside.

**How it showed.** One holder's file system went read-only, with its fragment sound. No lost copy of that shard was
rebuilt any more.

**Cause.** A holder that found its copy sound still synced its folder, and failed. One failure voided the whole repair.

**Fix.** The name of a committed copy is durable already, so a failed sync only marks the disk as unwritable. Other
copies' verdicts no longer depend on it.

**Test.** `test_a_read_only_disk_keeps_its_copy_and_holds_up_no_other` in `tests/system/test_repairs.py`, and
`disks_turn_read_only` in the campaign.

**Cost.** None.
