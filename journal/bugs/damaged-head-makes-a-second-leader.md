# One flipped bit made a second leader

**Found by.** A model that tested the coordinators and the operator's procedures from outside.

**How it showed.** A bit of the head was flipped on one follower. It began to lead beside the real leader, the step went
back, and a submission that it acknowledged was lost.

**Cause.** Each etcd member judges a transaction by its own copy of the head. The damaged one skipped every later
transaction, saw a head that stood still, and claimed it on that member alone.

**Fix.** The head has a checksum. It must also have been written by the store's last revision, which shows a damaged
key, and an older revision that has come to light. A member whose head looks sound but stays behind those in all the
others' greetings never claims. In each case it keeps voting until the others can do without it, and then joins afresh.
Asking the others' etcd before each claim was turned down: a frozen member would delay every change of leader.

**Test.** `test_a_follower_with_a_damaged_head_never_leads_and_mends_itself` in `tests/system/test_damaged_records.py`;
`Head.NoFlippedBitIsBelieved` and `OneOfThree` in `tests/unit/coordinator/damage_test.cpp`;
`AMemberWhoseHeadIsBehindTheOthersNeverClaims` in `tests/unit/coordinator/election_test.cpp`.

**Cost.** The store's format is 3. A claim waits until a majority has read its head, which can add 0.2 s.
