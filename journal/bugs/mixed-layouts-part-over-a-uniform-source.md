# A scalar that rose as a whole set the step by its round-off

**Found by.** A model that tested the step and its bits.

**How it showed.** After 100 steps, two layouts differed by 370 times the tolerance in mixed precision, and 30 in double.

**Cause.** The stages leave such a scalar departures of about 1e-7 of its mean. The limits on a scalar's error and on settling took them for real.

**Fix.** Departures under a hundredth of a step's `free_rise` are excused. That is the source, mapped ones included, less what steady fluxes can take out, and is 0 if a wall holds the scalar.
It comes from the case, since the departures outlast a source that is switched off. The three cases now agree within 1.7e-6, 1.3e-6 and 8e-15.

Keeping the scalar exactly uniform was not built. It would not reach a source from a map, and would change the bits of every case with a source.

**Test.** `AScalarThatRisesAsAWholeDoesNotSetTheStep`.

**Cost.** Other bits, and longer steps, where those departures had set the step.
