# The trial of a cancelled or blown-up job ran past its lost save

**Found by.** A second model that read the rewritten fallback, and tried to break it on real clusters.

**How it showed.** A job that had blown up lost its weak save, which was made again on trial. Its export then held the last
step before the blow-up, in place of the sound field. A cancelled job was refuted among steps that it had never saved.

**Cause.** Every trial ran to the last row that was shown.

**Fix.** The trial of a job that has ended for good stops at its lost save. Any other still needs all its rows: to commit
other bits half way would end the chance that the old machines repeat the rest exactly.

**Test.** `TheTrialOfAJobThatHasEndedStopsAtItsLostSave` in `tests/unit/leader/weak_saves_test.cpp`.

**Cost.** None.
