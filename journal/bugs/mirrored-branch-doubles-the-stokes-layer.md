# A mirrored branch doubled its Stokes layer

**Found by.** A model that tested the clients and starts.

**How it showed.** With the rotation reversed, w beside a wall of amplitude 0.5 began at -0.97 for 0.

**Cause.** The parent's layer was taken out unturned, from a mean profile that had been turned.

**Fix.** It is turned as that profile is. So is a pulsation's.

**Test.** `test_a_stokes_layer_is_exchanged_in_a_mirrored_profile`.

**Cost.** None.
