# `inflow` did not say how fast a veered wind is

**Found by.** A model that tested the kinds of flow.

**How it showed.** `--speed 10` wrote a mean wind of well over 10 m/s.

**Cause.** The option sets the part along x, which only its help said.

**Fix.** The command prints the whole speed, and the manual defines the option. The scale stays, since the file's header
gives that speed as the one that carries the field along x.

**Test.** `inflow_is_the_plane_in_metres_and_seconds` in `test_inflow.py`.
