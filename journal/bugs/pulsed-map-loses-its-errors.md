# A pulsating map lost its errors

**Found by.** A model that tested the clients.

**How it showed.** Under a pulsation, an average that keeps x and z had no errors with 35 or 40 windows.

**Cause.** The fit takes two degrees of freedom from four or five slots, and errors needed three to be left.

**Fix.** Four batches suffice, with Student's exact factor for one or two degrees.

**Test.** `test_a_pulsating_map_has_errors_from_32_windows_on`.

**Cost.** Those errors are wide: the factors are 7 and 2.3.
