# A start field lost its origin over a hill

**Found by.** A model that tested maps and other input files.

**Symptom.** A field whose x ran from -lx/2 lay half a box from its hill.

**Cause.** The trait `is_local` meant both "has sums in the statistics" and "ties the flow to a place", and ground lacked it. The first z
was never read.

**Fix.** Each term says along which axes it ties the flow, and the field is moved along those. Setting `is_local` for ground would have
changed the saved sums. An axis with an unknown name is refused where a mirror image would be another flow.

**Test.** `test_a_foreign_field_over_ground_lies_where_its_coordinates_say`.
