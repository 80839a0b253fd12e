# A sole survivor of five could get no quorum

**Found by.** A model that tested the operator's tools.

**How it showed.** Now and then, if the empty coordinators were started together.

**Cause.** Two new etcds listened, and each waited for the other's version before it served.

**Fix.** Each voter starts once those before it answer, which costs a moment.

**Test.** `test_the_voters_for_a_sole_survivor_of_five_start_in_turn`.
