# A job that began from a weak save stays lost if its parent went on (open)

**Found by.** A model that read the mended fallback, and tried to break it on real clusters.

**How it showed.** With one worker up, a job finished, a second began from its save, and the first was extended. That
disk was lost. The parent computed its steps again, but the child stayed at protection -1 and could not be exported.

**Cause.** `renew_start` needs a new save of the very step, and nothing makes the replay save at the steps that other
jobs began from, or keep such a save.

**Fix.** None was tried, for lack of time. The replay's assignment would have to name those steps as required saves.

**Test.** `test_a_job_comes_back_though_its_parent_went_on_from_its_lost_start`, which is expected to fail.
