# A low `cfl` let round-off set the step

**Found by.** The fault campaign's check `other_layouts_agree`.

**How it showed.** With `cfl = 0.25` in double, two layouts' times were 1.5e-9 apart at step 7, against the promised
1e-10.

**Cause.** My own fix of [the jumps in float](mixed-layouts-choose-different-steps.md) had made the limit on the
energy's error continuous in double too. That limit goes as the cube of `cfl`, and the residual's round-off does not. My
scan had only the default step. No release had this.

**Fix.** The mean flow's energy is summed in extended precision, and a step may always change it by 1e-10. The limit was
also rounded to six bits again, until it [ceased to read the residual](mixed-layouts-part-in-a-rotating-channel.md).

**Test.** `Scan.LayoutsAgreeForAHundredSteps`, which now draws short steps and compares the time, and the fault
campaign.

**Cost.** None.
