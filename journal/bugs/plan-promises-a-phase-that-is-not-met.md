# A plan promised a phase that was not met

**Found by.** A model that tested the clients and starts. No release had it.

**How it showed.** Near the inertial period, `plan` said that a job's field would be brought to phase 0.

**Cause.** It said so of any shared pulsation.

**Fix.** That phase is now [recorded](branch-misses-the-phase-of-a-slow-gradient.md). Where no estimate could stand in for the
record, `plan` says so.

**Test.** `test_a_plan_promises_no_phase_that_only_a_record_could_meet`.

**Cost.** None.
