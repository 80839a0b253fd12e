# Zeros in a field's own ground were taken for unwritten data

**Found by.** A model that tested the fixes to starts. 0.4.0 has it too.

**How it showed.** For 3 of 12 end steps of a laminar tide over riblets, millrace refused its own `final.h5` with "u breaks off".

**Cause.** Rounding can leave `u` exactly 0 in the ground. The searches for holes and for empty lines looked at those planes too.

**Fix.** Both pass over zeros in the cells that the ground of the field's own case reaches.

A first fix left out every plane up to the crests. A model that tested it zeroed up to eight planes among cubes, which were nine tenths fluid,
and all were taken, where 0.4.0 refuses them. The second fix counted no line as empty if it crossed the ground, so that model got 4 of 20 holes
past it behind a rib or a hill. A line now counts if all its fluid is 0.

**Test.** `test_zeros_in_a_fields_own_ground_are_no_hole_and_hide_none` and `test_a_hole_among_a_fields_own_cubes_is_refused`.

**Cost.** Another program's field with zeros in the ground still needs `exact_zeros`.
