# Records within the first step held its end values

**Found by.** A model that tested the clients and the numbers that they give, from outside.

**How it showed.** From rest, where u = t, the records at 0.005, 0.01 and 0.015 all held 0.0199.

**Cause.** The earlier step was read only for times within three of the last or of the expected steps. The first step of
a slow start is far longer than either.

**Fix.** It is read for the times that the step about to be tried can reach. A step may be halved, but never grows.

**Test.** `test_even_times_within_the_first_step_are_interpolated` in `tests/system/test_repeated_results.py`. It fails
on 78634f5.

**Cost.** None. It reads fewer planes ahead.
