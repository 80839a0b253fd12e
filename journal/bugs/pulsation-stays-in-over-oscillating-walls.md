# A pulsation stayed in over oscillating walls

**Found by.** A model that tested the statistics of flows whose answers are known.

**How it showed.** The bulk velocity was 3.5% high, and never converged.

**Cause.** A window kept one phase, and preferred the walls'.

**Fix.** It keeps the pulsation's too. For windows that lack it, the phase comes from their times.

**Test.** `test_a_pulsation_is_taken_out_of_planes_and_averages_over_any_four_periods`.

**Cost.** Three more numbers in each stored window.
