# A member of a sweep over viscosity started from the field that was converted for another

**Found by.** A model that tested the clients and their numbers.

**How it showed.** In penetrative convection, the member with the parent's own viscosity began with 0.69 of its velocity. Submitted
alone, it began with all of it.

**Cause.** Members share an upload if their keys agree. The key left out the viscosity, and had the convective speed in its place.
But the conversion uses the speed that walls and sources drive, which can depend on the viscosity when the other does not.

**Fix.** The viscosity is part of the key wherever a flux or a source feeds a buoyant scalar, and the stand-in has gone.

**Test.** `test_each_member_of_a_sweep_is_scaled_for_its_own_viscosity` in `tests/system/test_scaled_starts.py`.

**Cost.** Each member of such a sweep has an upload of its own.
