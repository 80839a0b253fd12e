# A table of measured winds stalled the leader

**Found by.** A model that tested maps and other input files.

**Symptom.** A `submit` with 1,000 pairs and four planes stopped every command.

**Cause.** Each `expected_dt` solved for a steady flow at every pair, and each layout that was tried called it several times for every
plane.

**Fix.** The strongest flow's time is stored with the case, and layouts are compared without it. Only a few dozen times are solved for: even
ones, and those at which a table, or a speed that comes of several, is extreme. The conversion of a branch, which the leader also runs, had
a bisection within a bisection, and now has one.

**Test.** `test_the_longest_tables_are_planned_for`.

**Measured.** Under a cap of 2 GB, `plan` of a wind with four planes took at most 0.047 s of processor time with 100 pairs, and 0.062 s with
the limit of 1,000. It refused 10,000 in 0.033 s. Each was run three times, and took at most 21 MB.

**Cost.** Under a pressure gradient with over 24 pairs, the automatic frame may differ a little.
