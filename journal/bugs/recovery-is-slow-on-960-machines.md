# Recovery took 18 s on 960 machines (open)

**Found by.** The fault suite's run at that size, in [its entry](../fault-suite.md).

**How it showed.** After a rack's loss of power, stepping resumed after 18 s, where 10 s are promised.

**Cause.** Not known. A first start takes 10 s at that size too.

**Fix.** None. That size has not been tried again.

**Test.** None. The simulation's machines start and load in no time, so it cannot show this.

**Cost.** None so far.
