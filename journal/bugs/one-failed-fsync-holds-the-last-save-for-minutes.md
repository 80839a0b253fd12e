# One failed fsync held the last save for eight minutes

**Found by.** A model that tested saves and repair from outside.

**How it showed.** On one worker, a required save whose sync failed once was never written again. The job stood still,
and then lost its steps.

**Cause.** The file was rightly removed, and each retry tried to rebuild it from holders, of which there were none.

**Fix.** The file is still open, so its bytes go to a new one, whose checksums the next try verifies. If that fails too,
or the shard has vanished, the job goes back to its last save after 45 s and not 450. The worker also tries its disk, so
that `nodes` shows the fault.

**Test.** `test_a_last_save_whose_sync_fails_is_shown_and_written_again` in `tests/system/test_sick_disks.py`, which
fails on 78634f5.

**Cost.** A sole worker copies its shard once a second while its syncs fail.
