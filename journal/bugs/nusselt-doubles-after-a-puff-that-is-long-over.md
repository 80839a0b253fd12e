# A source that was long over doubled the Nusselt number

**Found by.** A model that tested cases whose values change in time.

**How it showed.** A warm spot that set convection off changed the definition for the whole run.

**Cause.** A map's source counted at its greatest of all time.

**Fix.** It counts only within the span.

**Test.** `test_a_source_that_is_over_leaves_the_nusselt_number_that_of_the_walls`.

**Cost.** None.
