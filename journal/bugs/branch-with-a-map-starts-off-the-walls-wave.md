# A branch with a map started off the walls' wave

**Found by.** A model that tested the flows and their branches.

**Symptom.** The walls' power jumped at the start of the branch.

**Cause.** The shift into the walls' frame overwrote that onto the wave.

**Fix.** A field that nothing ties along x is moved onto the wave. Otherwise it stays, and its laminar Stokes layer under the stored mean
flow is exchanged for that of time 0. A refusal would have failed jobs that were already queued.

**Test.** `test_a_flow_with_a_map_goes_on_in_the_phase_of_its_wave`.
