# A follower labelled binary rows as JSON

**Found by.** A model that tested the operator's tools.

**How it showed.** `rows?relay&format=binary` had another type at a follower than at the leader.

**Cause.** The client between coordinators dropped the answer's type.

**Fix.** It keeps it.

**Test.** `test_a_follower_relays_an_answer_with_its_type`.

**Cost.** None.
