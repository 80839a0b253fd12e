# The first new coordinator stored what the old ones could not read

**Found by.** A model that tested the coordinators and the operator's procedures from outside.

**How it showed.** It led at once. When it then failed, two sound coordinators had no leader.

**Cause.** The store's format had not risen with those of cases and manifests.

**Fix.** It is 3. A new coordinator also never raises it unless a majority can read it; before, 12 s without a leader
were enough. The old leader now rightly refuses a case that only the new release knows, so the check that found this was
changed to accept that, and to ask that an old one leads.

The check as first written cannot be met honestly. It needs a job in mixed precision to be accepted while two of three
coordinators do not know that precision, and then to be shown by those two alone. They would have to be given some other
case in its place, which they would show, or run, as the user's.

**Test.** `TheFormatIsNotRaisedWhileThatWouldLeaveNoQuorum` in `tests/unit/coordinator/election_test.cpp`;
`test_a_crash_at_each_stage_of_an_upgrade_loses_nothing`, run with 78634f5 as `MILLRACE_EARLIER`.

**Cost.** Once a new one has led, there is no way back to the old release.
