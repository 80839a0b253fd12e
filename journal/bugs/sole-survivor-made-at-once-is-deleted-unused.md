# A `sole-survivor` file that was made at once was deleted unused

**Found by.** A model that tested the operator's tools.

**How it showed.** Made just as the others fell silent, the file vanished, and no quorum came.

**Cause.** The coordinator still seemed ready, which passed for a regained quorum.

**Fix.** The file goes only after a read through a quorum, and that is logged. It costs one read.

**Test.** `test_a_sole_survivor_may_be_named_just_as_the_others_fall_silent`.
