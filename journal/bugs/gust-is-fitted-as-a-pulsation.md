# A gust was fitted as a pulsation

**Found by.** A model that tested the clients.

**How it showed.** Under a pulsation of 0.1%, a short span with a gust had a bulk velocity of 1.321 for 1.264.

**Cause.** With a period near the windows' length, their phases make one slow cycle. The fit assumes a steady flow, and took the gust for that cycle.

**Fix.** A span within which the drive changes gets its plain mean, and the verdict says that the pulsation stays in it.

**Test.** `test_a_gust_is_not_taken_for_a_slight_pulsation`.

**Cost.** Such a mean depends on the phase at which the span ends.
