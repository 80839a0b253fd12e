# A turbulent start from rest stayed laminar

**Found by.** A model that tested the flows and their branches.

**Symptom.** A flow rate that rose from 0 to Re 2,800 converged as laminar.

**Cause.** The rolls and the noise were in proportion to the drive at time 0, and the verdict took its Reynolds number from there too.

**Fix.** A drive that begins too weak for turbulence gets the disturbance of its strongest flow. Maps that push along z, or have no mean,
now count as stirring too.

**Test.** `test_a_turbulent_start_from_rest_has_the_eddies_of_its_later_flow`.

**Cost.** Such starts have other bits.
