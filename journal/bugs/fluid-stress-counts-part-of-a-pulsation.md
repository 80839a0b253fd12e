# The fluid's stress counted a part of a pulsation

**Found by.** A model that tested the statistics of flows whose answers are known.

**How it showed.** Between riblets, `fluid/uu` was twice that of the recorded planes.

**Cause.** It joined a variance about each instant's mean with the square of the mean over time.

**Fix.** It uses the mean square that the variance lacks.

**Test.** `test_the_fluids_stress_leaves_a_pulsation_out`.

**Cost.** None.
