# An absent target kept a lost save from being rebuilt

**Found by.** A model that tested kept copies and packs on the real programs.

**How it showed.** The job waited for the target, although its fallback was in the cluster.

**Cause.** Only damage ruled a generation out as a source.

**Fix.** Failed fetches are counted for each source. A plan first does without all that have failed, and then admits them in order
of their counts, so none is given up for good. A fetch and a rebuild of one dataset never run at once.

**Test.** `KeptCopies.AnAbsentTargetGivesWayToAFallback`.

**Cost.** None.
