# A power law from CaNS lost a false frame

**Found by** a model that tested the fixes of starts.

**How it showed.** Without input.nml, its bulk velocity fell from 15.7 to 9.4.

**Cause.** The polynomial that continues a profile misses the wall of one that steepens.

**Fix.** For such a profile, millrace asks for initial.wall_velocity.

**Test.** `test_a_power_law_loses_no_frame` in tests/system/test_doubtful_inputs.py.

**Cost.** Such a start needs that key.
