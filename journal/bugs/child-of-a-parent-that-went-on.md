# A job that began from a weak save stayed lost if its parent went on

**Found by.** A model that read the mended fallback, and tried to break it on real clusters.

**How it showed.** With one worker up, a job finished, a second began from its save, and the first was extended. That
disk was lost. The parent computed its steps again, but the child stayed at protection -1 and could not be exported.

**Cause.** Nothing made the replay save at the steps that other jobs began from, or keep such a save.

**Fix.** Under [the one rule for fallbacks](../fallback-rule.md), a save that another job needs as its start is output
of the parent. It holds the parent's fallback, its loss sends the parent back, and the replay stops at its step. That
save stays until the child has taken it.

**Test.** `test_a_job_comes_back_though_its_parent_went_on_from_its_lost_start`, and
`AJobThatStartedFromOneThatIsLostTakesTheNewOne/1`.

**Cost.** One more attempt of the parent for each such start.
