# A new disk copied another coordinator's damage

**Found by.** A model that tested the coordinators and the operator's procedures from outside.

**How it showed.** Two of three could then not lead.

**Cause.** A new member is given the database of etcd's leader, and nothing checked either.

**Fix.** A damaged member hands etcd's leadership to a sound one, and mends itself. A new member checks what it was
given at once. A damaged one can also lead now, from the others' copies.

**Test.** `OneOfThree` and `ThreeThatAreEachDamagedElsewhereMendEachOther` in `tests/unit/coordinator/damage_test.cpp`.
No test of the project's forces the copy itself, which needs 8,000 transactions and luck in etcd's election.

**Cost.** None.
