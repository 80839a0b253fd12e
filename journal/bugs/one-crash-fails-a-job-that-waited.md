# One crash of a solver failed a job that had waited for its save

**Found by.** A model that tested the core on real clusters.

**How it showed.** One holder of a save was down, and its owner was up without its disk, so the job tried the save every 30 s.
The holder returned, and the job began to catch up. Its solver was killed once: "11 attempts in a row made no progress", `failed`.

**Cause.** The limit of 8 crashes was held against a count of all attempts without progress, which includes those that could
not read a save or lost their links.

**Fix.** Crashes have their own count, which starts anew with the other. Recomputed rows still do not reset it, or a solver that
always crashes at one step would be tried for ever.

**Test.** `Recovery.TriesToReadASaveDoNotCountAsCrashes`.
