# A backup that was put over a running coordinator, or back by `rsync -rc`, was not known for a copy

**Found by.** A model that read the fixes for copies, and then reproduced it.

**How it showed.** A lone coordinator's backup was copied over its folder with `cp -a`, `rsync -a` or `rsync -rc`, and only then
was it restarted. The old records were shown on the word of two workers of three that had been off since. A stopped coordinator
did the same if `rsync -rc` put back a copy that was made while it ran.

**Cause.** The running coordinator took the changed stamp for a `chmod` and made another, and its next `disk.json` replaced the
copy's. `rsync -rc` keeps no times, and leaves alone a stamp and a `disk.json` whose contents are the same.

**Fix.** `disk.json` names the time at which its own file was born. So no two have the same contents, and one in a younger file is
a copy. A running coordinator looks at the one that it is about to replace. If that is a copy, it logs so, marks its folder as a
copy, and stamps it no more. At first it looked before it wrote the new one, and missed one restore in six: the changed stamp
starts a write just as `disk.json` arrives. It now looks between the sync and the rename.

A file system that keeps no times of birth has only the stamp, as before.

**Test.** `test_a_copy_that_is_put_over_a_running_coordinator_is_known_at_its_next_start` in `tests/system/test_witnesses.py`.

**Cost.** One more key in `disk.json`, which earlier builds ignore, and a read of it before each write.
