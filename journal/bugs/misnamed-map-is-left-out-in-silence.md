# A misnamed map was left out

**Found by.** A model that tested maps and other input files.

**Symptom.** A file with `force_x` and `drag` ran without drag.

**Cause.** Only names that differed in capitals or punctuation were noticed.

**Fix.** A file of forces may hold no array but maps and their coordinates.

**Test.** `test_a_misnamed_force_is_not_left_out`.

**Cost.** Users' own arrays must go in another file.
