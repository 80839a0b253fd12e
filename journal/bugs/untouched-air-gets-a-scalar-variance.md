# Untouched air got a scalar variance

**Found by.** A model that tested the fixes of starts and statistics. No release had it.

**How it showed.** Above a layer that a wall cooled, where the scalar was under 1e-6, a local average had a variance of 0.0012.
By the same cause it had a false flux in a changing flow, and a false mean at each phase.

**Cause.** [The fix for a plume](plume-variance-counts-the-rise-of-the-whole-box.md) took the box's mean from every cell,
whether or not that cell followed it.

**Fix.** A scalar is summed about a fixed value again. If it is sealed and fed, each record also sums the box's mean, and its products
with u, v, w, the scalar and itself. The share that a place follows is fitted by least squares, and only that is taken out. It is held
between 0 and 1, so a layer that changes faster than the box keeps the rest of its own transient, and a mean that moves only by
rounding removes nothing that matters.

**Not chosen.** Withholding the variance would lose it for every settled plume. Fitting the share to the slots' means needs no new
sums, but is not exact within a slot, and cannot mend the fluxes.

**Test.** `test_air_that_a_scalar_has_not_reached_has_none_of_it`.

**Cost.** Each such scalar adds six doubles to a record, or eight with phases. With one scalar, that is 26 for 20.
