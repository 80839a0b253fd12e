# Two parts of a pack both exited 0, and could not be unpacked

**Found by.** A model that tested the fix for a part whose end went unheard.

**How it showed.** Part 2 was cut off for 66 s as it ended. The job was resized, and part 1 was packed. Part 2's report then arrived
and was counted. `unpack` refused the two.

**Cause.** A part that the leader had forgotten was counted if its save was still the transfer's. A pack's parts also carry the case.

**Fix.** A pack's part says which edition of the case it was given, and a forgotten one is counted only if that is still the job's.

Another model then changed the case back before the report arrived, and both parts exited 0 again. That was mended later.

**Test.** `Transfers.APartOfAPackThatWasForgottenIsNotCountedOnceTheCaseHasChanged`, and `NorIsItCountedIfTheCaseHasChangedBack`.

**Cost.** None. If the parts share a folder, running them again needs that folder removed first, as their message then says.
