# An archive deleted the snapshots from which queued jobs were to start

**Found by.** A model that tested the clients and connectors.

**How it showed.** Every member failed when the parent finished.

**Cause.** A job that waits for its parent gets its start only then, so nothing counted it as needing one.

**Fix.** `forget` refuses such a snapshot. The archive says so, and moves it once the parent has ended.

**Test.** `Forgetting.TheStartOfAWaitingJobStays`.

**Cost.** Those snapshots stay on the workers until then, and are fetched twice.
