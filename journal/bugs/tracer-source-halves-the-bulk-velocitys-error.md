# A tracer's map halved the bulk velocity's error

**Found by.** A model that compared error bars with the scatter of many spans.

**How it showed.** The same flow had half the error if its passive source came from a map.

**Cause.** The floor was used only where the gradient alone sets the friction, and any map counted against that.

**Fix.** [The floors](../slow-means.md) hold whenever the bulk is free, with the whole drag. Whether maps or turbines take
momentum is now measured. The verdict tests a free bulk velocity beside the friction.

**Test.** `test_all_that_follows_a_free_bulk_velocity_has_its_error`.

**Cost.** Farms under a fixed gradient may run for longer.
