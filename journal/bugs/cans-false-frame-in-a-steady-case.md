# A pulsating CaNS field lost a false frame in a steady case

**Found by.** A model that tested the clients and starts.

**How it showed.** 3.24 was added to a u of 27.5.

**Cause.** A thin Stokes layer was allowed for only if the new case pulsated. Polynomials through two to four planes happened to
agree.

**Fix.** A frame is taken from the profile only if those through up to seven agree. Here they go from -3.2 to -0.9. Otherwise
millrace asks for `wall_velocity`.

**Test.** `test_a_stokes_layer_loses_no_frame`.

**Cost.** None.
