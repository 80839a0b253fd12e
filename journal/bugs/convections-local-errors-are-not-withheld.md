# Convection's local errors were not withheld

**Found by.** A model that tested the statistics of flows whose answers are known.

**How it showed.** Two seeds of steady rolls differed by a thousand errors in `averages_1.h5`.

**Cause.** Only the planes' statistics asked whether errors are withheld.

**Fix.** Local averages and turbines ask too, and give the reason.

**Test.** `test_the_errors_of_an_average_of_rolls_are_withheld`.

**Cost.** None.
