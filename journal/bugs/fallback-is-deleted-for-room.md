# A fallback that made room for saves was deleted from every disk

**Found by.** The model that rewrote the fallback, by reading.

**How it showed.** With most workers off and a disk that had room for only two saves, the safe save went altogether. The
loss of that disk then lost the job.

**Cause.** A dataset could be deleted only as a whole, because a worker refused a removed dataset until it restarted.

**Fix.** Its copies on the workers that are up are recorded as bad and then deleted, and it is not repaired until a
worker comes or goes. A worker refuses a removed dataset for only a minute. If the workers that are down cannot give all
of it, it still goes as a whole.

**Test.** `WeakSaves.AFallbackGivesWayToSavesThatLackRoomButStaysOnTheWorkersThatAreDown`.

**Cost.** None.
