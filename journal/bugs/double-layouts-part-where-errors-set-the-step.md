# Layouts parted in double where the energy's error set the step

**Found by.** A model that tested the fixes of the step from outside.

**How it showed.** On a grid far too coarse for its Reynolds number, a job that was resized was 3.1e-10 from its twin
after 100 steps. 78634f5 had 3e-15.

**Cause.** The same as in [short-steps-follow-round-off](short-steps-follow-round-off.md): my fix had made that limit
continuous in double too. No release had this.

**Fix.** It is rounded to six bits again. The same case now gives 1.3e-15.

**Test.** `Scan.LayoutsAgreeForAHundredSteps`. I ran the finder's case again by hand, and it is not among the tests.

**Cost.** Two layouts can still cross a threshold of that rounding apart. I estimate once in some hundred thousand
changes of layout, in flows where that limit sets the step.
