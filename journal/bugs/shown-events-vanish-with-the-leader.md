# Events that `logs` had shown vanished with the leader

**Found by.** A model that went through the coordinators' limits.

**How it showed.** After a change of leader, the last seconds' events could be missing.

**Cause.** Events are stored up to 5 s late, and those of saves up to 120 s.

**Fix.** `logs` has them stored before it answers. Events that nobody has asked for can still be lost. Most are made once their
decision is durable, so even a commit for each would leave a gap.

**Test.** `test_events_that_were_shown_outlast_the_leader`. `test_events_that_nobody_has_seen_outlast_the_leader` is expected to
fail.

**Cost.** `logs` waits for a commit.
