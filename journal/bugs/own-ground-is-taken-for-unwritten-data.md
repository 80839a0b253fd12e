# Zeros in a field's own ground were taken for unwritten data

**Found by.** A model that tested the fixes to starts. 0.4.0 has it too.

**How it showed.** For 3 of 12 end steps of a laminar tide over riblets, millrace refused its own `final.h5` with "u breaks off".

**Cause.** Rounding can leave `u` exactly 0 in the ground. The searches for holes and for empty lines looked at those planes too.

**Fix.** Both begin above the crests of the case that the field carries.

**Test.** `test_zeros_in_a_fields_own_ground_are_no_hole_and_hide_none`.

**Cost.** A hole that lies wholly below those crests is not found. Another program's field with zeros in the ground still needs `exact_zeros`.
