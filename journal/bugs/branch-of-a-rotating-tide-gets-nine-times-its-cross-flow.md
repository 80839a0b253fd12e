# A branch of a rotating tide got nine times its cross flow

**Found by** a model that tested the fixes of starts.

**How it showed.** The parent had w = 0.75, and the child began at -7.09.

**Cause.** The settled swing was exchanged, which a resonant flow takes many periods to reach.

**Fix.** Within a factor of 2 of the inertial period, and before a time of 1 / viscosity, nothing is exchanged, and the conversion says so.

**Test.** `test_a_tide_at_the_inertial_period_keeps_its_phase_and_says_so` in tests/system/test_doubtful_inputs.py.

**Cost.** Such a branch begins out of phase, as in 0.4.0.
