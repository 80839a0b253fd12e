# A branch jumped in the pulsation's phase

**Found by.** A model that tested the flows and their branches.

**Symptom.** Its mean flow was 42% too fast for many periods.

**Cause.** The child's sine begins at 0, and the parent's swing stayed in as an offset.

**Fix.** The pulsation's part of the mean profile is exchanged. Its shape is the laminar one. Its size allows for turbulent friction and
drags, without which a slow pulsation's would be several times too large.
At first it left out [the swing's own friction](branch-of-a-tide-starts-three-times-too-fast.md).

**Test.** `test_a_pulsating_flow_goes_on_in_the_phase_of_time_0`.
