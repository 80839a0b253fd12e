# A plan counted a synthetic start in the wrong units

**Found by.** A model that tested starts and statistics.

**How it showed.** One flow was planned at 4,911 steps in bulk units, and 8,476 in wall units.

**Cause.** The start's duration is in bulk units, and was compared with the case's own time.

**Fix.** That time is multiplied by the case's speed.

**Test.** `ExpectedDt.BurstsAtTheWallsShortenItInAWideBoxAtAHighReynoldsNumber`.

**Cost.** None.
