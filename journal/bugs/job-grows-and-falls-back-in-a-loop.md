# A job on a nearly full shared disk grew and fell back in a loop

**Found by.** A model that read the leader's code for a lead, and reproduced it in the leader's simulation.

**How it showed.** It made 19 attempts in two minutes.

**Cause.** Growing counted no disk for the running members, and the restart counted a save for each.

**Fix.** Growing reckons the room as it will be once the job has stopped.

**Test.** `AJobIsNotStoppedToGrowIntoDiskSpaceThatItCouldNotStartWith` in `tests/unit/leader/standing_test.cpp`.

**Cost.** None.
