# `node remove` accepted the workers of the only fallback

**Found by.** A model that tested saves and rebuilds on real processes.

**How it showed.** A job had lost its weak save. The six workers that held its fallback could all be removed, and `status` named
none.

**Cause.** Removal passed over every fallback.

**Fix.** A fallback is needed while its job has lost something that no readable fallback leads to, and the warning names its
workers. A first try also held a dead worker for a fallback that could be read, which an older test rightly refused.

**Test.** `WeakSaves.TheWorkersOfTheOnlyWayToALostSaveAreNamedAndCannotBeRemoved`.

**Cost.** None.
