# A farm over ground took minutes to read

**Found by.** A model that tested maps and other input files.

**Symptom.** A case of 400 bytes kept a coordinator's core busy.

**Cause.** The ground was evaluated at 34 points for each cell across each disc.

**Fix.** Only the part of a rim that is lower than the crests is looked under, at two points for a built-in shape. That alone left discs
between tall hills as slow, so a case has at most 40,000 such places.

**Test.** `test_a_huge_farm_among_hills_is_planned_for`.

**Cost.** With 400 discs of over 50 cells, a spike narrower than a hundredth of a disc can go unseen.
