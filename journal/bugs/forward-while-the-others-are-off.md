# A job gave up remade output while its holders were only off

**Found by.** A model that tested the later fixes to lost saves.

**How it showed.** Lost output had been made again on four workers. They were switched off, the worker with the one old
copy came up first, and the job let the new copies go. When that one disk died, the output was lost.

**Cause.** Going forward weighed the two sets on the workers that were up.

**Fix.** It waits while the newest save of the replay is readable only with machines that are down. Weighing snapshots
on all listed workers instead was rejected: a dead worker that was never removed would outweigh a sound copy. The testing model
left a lead: the same weighing happens when a replay catches up.

**Test.** `WeakSaves.WhatWasMadeAgainIsKeptWhileItsWorkersAreOnlyOff`.

**Cost.** The job waits for those machines, although its old save has returned.
