# Convection with an average never converged

**Found by.** A model that tested the clients.

**How it showed.** Without shear, `until_converged` asked for 957,651 more time units once the case had an average that keeps x.

**Cause.** That average's verdict tested errors that are withheld as meaningless.

**Fix.** They are not tested.

**Test.** `test_until_converged_does_not_wait_for_errors_that_are_withheld`.

**Cost.** Such an average may show a pattern of rolls that would later move. Its verdict says why it has no errors.
