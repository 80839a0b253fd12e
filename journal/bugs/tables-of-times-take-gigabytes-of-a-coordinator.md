# Tables of times took gigabytes

**Found by.** A model that tested maps and other input files.

**Symptom.** Reading a case of 210 kB took over 1.5 GB.

**Cause.** A whole copy of the case was kept for every pair.

**Fix.** Each extreme keeps eight numbers, and [there are a few dozen](measured-wind-table-stalls-the-leader.md).

**Test.** `test_the_longest_tables_are_planned_for`.
