# Steady arrivals kept weak data weak

**Found by.** A model that tested saves, as a lead.

**How it showed.** Protection stayed at 1 while new workers kept joining.

**Cause.** Each new name began the 10 s of settling again.

**Fix.** Settling is not prolonged, and is followed by 10 s of repair.

**Test.** `NewWorkers.ThatKeepArrivingDoNotKeepWeakDataWeak`.

**Cost.** A slowly growing small cluster may code a shard more often.
