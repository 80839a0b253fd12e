# A flow that a map drove along z had the wrong Nusselt number

**Found by.** A model that tested the statistics from outside, against exact solutions.

**How it showed.** A laminar channel gave 6 for 5.

**Cause.** The case was asked whether there was a flow, and it knew only of drives along x. Two earlier fixes had each
added a drive to that list.

**Fix.** The measured mean flow decides: it must be a tenth of the rms velocity along it, which the remains of
convection, of Couette flow and of a pulsation are not. The tenth is a choice, and was not tuned. Two more figures
asked the case in the same way. The rows' `re_tau` was 0 under a push along z, or one that is opposite in the two
halves. And a buoyant flow that such a push sheared had no wall units.

**Test.** `test_a_flow_has_its_nusselt_number_and_re_tau_in_any_direction` in `tests/system/test_wall_drags.py`.

**Cost.** A driven flow that is under that tenth now uses the volume mean.
