# A coordinator that returned just as backups were vouched for never joined them

**Found by.** A model that tested its own fix for a later key, in one run of three.

**How it showed.** Two coordinators and the workers were restored. The third started a moment after them, and stayed `joining` for good.

**Cause.** It found the backups outdated, and made itself the sole survivor. The workers vouched for them before they could give way.
Its file then passed for the administrator's.

**Fix.** A coordinator's own file says so. It removes that once the others, on another history, show a quorum that workers have vouched for.

**Test.** `test_one_that_claimed_to_be_newer_just_as_the_backups_were_vouched_for_joins_them`, which writes the file that the race leaves.

**Cost.** None.
