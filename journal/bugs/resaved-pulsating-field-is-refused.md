# A pulsating field that was saved again was refused

**Found by.** A model that tested the clients.

**How it showed.** After xarray's `to_netcdf`, it needed `field_time`. No release had this bug.

**Cause.** Meeting a pulsation's phase needs the field's time, and such a file may have another field's.

**Fix.** If only that phase needs the time, the field is taken as 0.4.0 took it. The conversion says that the phase is not met, and how to meet it.

**Test.** `test_a_pulsating_field_that_was_saved_again_is_taken_and_told_of`.

**Cost.** None.
