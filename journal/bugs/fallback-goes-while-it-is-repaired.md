# A fallback was let go while a repair was making it the safest save

**Found by.** Seed 102035 of `OutputSchedules`.

**How it showed.** Three of four workers came back with empty disks. A repair had copied the fallback to all three, but not yet said so,
when a save committed. The fallback was dropped, though a later snapshot then survived only two losses. No data was lost.

**Cause.** A fallback goes if each of its holders also has all that replaces it. The workers that a repair was writing to were not
counted among its holders.

**Fix.** `holders_of` counts them.

**Test.** That seed, in `OutputSchedule.RareOnesKeepThePromises`.

**Cost.** Such a fallback may stay until its repair ends.
