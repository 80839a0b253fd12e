# Layouts parted in double where the energy's error set the step

**Found by.** A model that tested the fixes of the step from outside.

**How it showed.** On a grid far too coarse for its Reynolds number, a job that was resized was 3.1e-10 from its twin
after 100 steps. 78634f5 had 3e-15.

**Cause.** The same as in [short-steps-follow-round-off](short-steps-follow-round-off.md): my fix had made that limit
continuous in double too. No release had this.

**Fix.** At first it was rounded to six bits again, and the same case gave 1.3e-15. But two layouts could still cross a
threshold of that rounding apart, perhaps once in some hundred thousand changes of layout. The limit is now
[a sum of squares](mixed-layouts-part-in-a-rotating-channel.md), and is continuous.

**Test.** `Scan.LayoutsAgreeForAHundredSteps`, and `TheStepHasNoJumpAsAnErrorGrows` in both precisions.

**Cost.** That of the new estimate.
