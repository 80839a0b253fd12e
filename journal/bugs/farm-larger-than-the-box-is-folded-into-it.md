# A farm larger than the box was folded into it

**Found by.** A model that tested the flows and their branches.

**Symptom.** A spacing in diameters gave rows 2.5 diameters apart.

**Cause.** Places were taken modulo the box.

**Fix.** A new job with a farm that reaches round the whole box is refused. The reader only notes it, since stored jobs' texts are read
again.

**Test.** `test_a_farm_is_not_folded_into_its_box`.
