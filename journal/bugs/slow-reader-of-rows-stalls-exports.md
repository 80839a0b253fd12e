# A slow reader of a farm's rows stalled others' exports

**Found by.** A model that tested the limits on requests.

**How it showed.** Beside one `watch` of 400 turbines over 300 kB/s, another user's export took 68 s for 10, and reported that there was no quorum.

**Cause.** The commands asked for 50,000 rows of any width, which took two thirds of the leader's budget until the last byte was sent.
The leader then waited 30 s for a share, and the commands only 5 s for an answer.

**Fix.** The commands ask for 100,000 values at a time, and a request for binary rows is postponed after 3 s. Cutting answers down to the
free budget would never wait, but a program that takes a short page for the last would then lose rows in silence.

**Test.** `test_slow_readers_of_a_farms_rows_hold_up_no_export`. A first version had too few readers to fill the budget, and passed without the fix.

**Cost.** More requests for a long job's rows: one for each 8,000 plain rows.
