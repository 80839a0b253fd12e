# Errors missed the slow drift of a wake

**Found by.** The model that surveyed the error bars.

**How it showed.** In 24 seeds behind a turbine, two errors covered `w_mean` of the local averages 87 to 89% of the time.

**Cause.** The floor took the walls to hold the bulk along z as they do in a plain channel, for a memory of 300 time units. It was 900,
presumably since a drift takes the wake out of the turbine's way. Local averages also ignored the memory that their own batches showed.

**Fix.** That hold falls with the friction's share of the drag, to a half at least. A local error is the larger of the steadied one and
the one that the planes would get. [The survey](../slow-means.md#a-third-survey) has the figures.

**Test.** `Convergence.ErrorsCoverTheSlowDriftOfAWakeAlongZ` and `test_an_averages_errors_allow_for_its_memory_as_those_of_the_planes_do`.

**Cost.** Among turbines the floor of `w_mean` is up to 1.6 times as high in these spans, and twice in long ones. A local average
whose largest error is that one takes longer to converge.

**Wrong guess.** The measured third made the errors over twice the scatter, since the floor has a margin of its own.
