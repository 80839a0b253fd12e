# `stress_balance_error` changed when a case was turned

**Found by.** A model that was fixing other statistics which depended on the wind's direction.

**How it showed.** A Couette flow that was still starting had a large error if its wall slid along x, and none if it
slid along z.

**Cause.** Only the stress along x was balanced.

**Fix.** Where the stress is skewed, every sample keeps vw too, as the statistic `spanwise_flux`, and the error is the
size of the departure along x and z. A span with samples that lack vw is judged along x as before, so a finished job
keeps its verdict.

**Test.** `Invariance.OfTheStressBalanceWhileTheFlowStarts`, and in `tests/system/test_flow_statistics.py`
`test_the_error_of_the_stress_balance_stays_when_a_case_is_turned`. `test_the_eddies_of_a_flow_along_z_close_its_stress_balance`
holds the new sum to the solver's own flux.

**Cost.** One more pass over v and w for each sample of such a case, and one number for each height and window. Its
`until_converged` may end later.

**Considered and dropped.** The budgets have vw already, but only from every eighth sample or so. That would add noise
along z alone.
