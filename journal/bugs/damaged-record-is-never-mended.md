# A coordinator with a damaged record was shown as up, and stayed damaged

**Found by.** A model that tested the coordinators and the operator's procedures from outside.

**How it showed.** It failed each time that it tried to lead, and `nodes` had no note.

**Cause.** Records were checked only as a term began, and a failure only ended the term.

**Fix.** Each of three coordinators checks its entries as it starts and from time to time. One that is damaged says so
in `nodes`, and joins afresh once both others have a quorum and one of them has found its own entries sound. Without
that last condition three that are damaged alike would replace each other for ever.

**Test.** `OneOfThree.MendsItselfAndKeepsWhatItHad` and `ThreeThatAreEachDamagedElsewhereMendEachOther` in
`tests/unit/coordinator/damage_test.cpp`.

**Cost.** The checks take at most about 1% of a coordinator's time.
