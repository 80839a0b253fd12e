# An empty mount point took the copies

**Found by.** A model that tested kept copies and packs on the real programs.

**How it showed.** Copies that were made while the share was unmounted were shown as kept, and hidden once it was back.

**Cause.** Any folder with the target's path passed for it.

**Fix.** `cluster keep` puts a mark there, which a copy needs before its first write and before its index. One of the job's
recorded indexes will do instead, so a purge of old files stops nothing. A target that 0.4.0 named is marked by its next copy.

**Test.** `test_an_empty_mount_point_takes_no_copy` in `tests/system/test_kept_doubts.py`.

**Cost.** A target that is removed and made again must be named again.
