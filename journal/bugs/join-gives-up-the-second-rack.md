# A join gave up the second rack

**Found by.** A model that tested the fixes of saves and rebuilds.

**How it showed.** One of 25 workers in five racks rebooted during a join. The loss of two racks then destroyed old planes.

**Cause.** As [for saves](weaker-save-replaces-one-that-survived-two-racks.md).

**Fix.** The same. Parts that are safer than the workers at hand could make their join are also left for later.

**Test.** `WideCode.RecordsThatSurviveTwoRacksAreJoinedOnlyIntoOneThatDoes`.

**Cost.** Those joins wait.
