# A half-written scalar was accepted

**Found by.** A model that tested start fields from outside.

**How it showed.** A scalar that was 0 above half its height, or held one -9999, started a job in silence.

**Cause.** A scalar was only checked to be finite.

**Fix.** `require_whole_scalar` refuses values that vary and then break off into zeros, along any axis, over half a
section. It also refuses an extreme value that is ten ranges from the rest, if it is in few cells or is huge. Fronts,
points and patches of dye, and layers that fade to 0, pass.

**Test.** `test_a_field_with_a_fault_in_its_values_is_refused` and
`test_scalars_that_are_rightly_zero_in_parts_are_taken` in `tests/system/test_foreign_starts.py`.

**Cost.** Each scalar is read once more before the upload. A noisy layer that is meant to end in exact zeros needs 1e-30
there, as the message says.

**Tried and dropped.** The velocity's test, for any lines of zeros, would refuse most dyes.
