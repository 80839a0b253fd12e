# The errors of `uu` and `ww` miss the direction of convection's rolls (open)

**Found by.** A model that tested the statistics from outside. Another reproduced it.

**How it showed.** Of 56 seeds, 51 were called converged, and two errors of `uu` covered the seeds' mean in 12%.

**Cause.** The rolls choose x or z and stay. Each run's mean and error are right for its own direction, where they cover 95%.

**Fix.** None at first. A run's samples hold nothing of a state that it never visits. In a square box symmetry would tell, but a user may want
just one direction, and in any other box nothing does. Such errors are [now withheld](convection-errors-ignore-the-rolls-direction.md), and that page has the test.
