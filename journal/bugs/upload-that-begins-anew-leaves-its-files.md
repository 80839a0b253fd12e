# An upload that began anew left its first files for ten minutes

**Found by.** The simulation, in seeds beyond those that CI played.

**How it showed.** In seeds 300198 and 400200, every slab was refused because a worker had been drained. The client
opened the upload again and was given a new one. The old kept its files, and one of the user's 16 places.

**Cause.** An upload with no recorded slab cannot be resumed, and nothing closed it.

**Fix.** It is closed when its client asks to resume it.

**Test.** `Schedule.RareOnesClaimNoMoreProtectionThanTheDisksGive`.

**Cost.** None.
