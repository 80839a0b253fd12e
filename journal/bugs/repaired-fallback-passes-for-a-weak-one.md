# A repaired fallback passed for a weak one

**Found by.** Seed 785 of `OutputSchedules`, once joins had changed its course.

**How it showed.** A fallback with four named copies gave way to a save that survived two losses.

**Cause.** A save's copies on workers that are off counted at its commit, but not after a repair. I first blamed the oracle for counting bad copies.
Changing that did not help, and it was undone.

**Fix.** They count whenever its manifest has been stored.

**Test.** That seed.

**Cost.** Such a fallback may stay longer.
