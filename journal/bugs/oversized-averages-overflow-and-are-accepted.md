# Oversized averages overflowed, and were accepted

**Found by.** A model that tested maps and other input files.

**Symptom.** A job far beyond the cluster was started.

**Cause.** Its bytes passed 2^63 in an integer.

**Fix.** They are counted in doubles, and capped before the cast.

**Test.** `test_the_memory_of_huge_averages_does_not_wrap_round`.
