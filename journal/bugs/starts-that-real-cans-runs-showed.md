# Starts of the wrong flow, which runs of CaNS itself showed

**Found by.** A model that made small checkpoints with CaNS, from its own examples. Plain, numbered, rotating and HDF5
checkpoints, with a scalar, a lid or two dimensions, all gave their field.

**How it showed.** These began a job without a word:

- CaNS's Couette example, whose lower wall moves forwards, in a case whose upper one does. Likewise a flow against or across a geostrophic wind.
- A duct, and a channel whose walls are normal to CaNS's y.
- A frame along CaNS's y, though `input.nml` stated it.
- Under a pressure gradient: eddies without their mean flow, and a flow in units a hundred times smaller. Both passed for rest.
- An older numbered checkpoint, where the link to the latest led nowhere.

And these were refused: an `input.nml` with `4*0., 2*-1.`, and convection whose own mean flow outran a weak pressure gradient.

**Cause.** Only one spelling of one line of `input.nml` was read. The checks of direction went by magnitudes, and rest by the bulk velocity.

**Fix.** The namelist's arrays are read with their sections and repeat counts, and `cbcvel` must be a channel's. Sliding and wind
are checked with their signs. Rest means no mean profile, and no disturbance but noise, which is told by its divergence.

**Wrong guesses.** A top wall in `cbcvel` was at first refused for an open channel, but one that moves with the wind stands for a
lid. Any disturbance of rest over 2% was at first refused, but hand-made starts are noise on rest.

**Test.** In `tests/system`: `test_a_run_that_was_no_such_channel_is_refused`, `test_a_frame_along_the_span_is_taken_out` and
`test_the_input_gives_a_frame_in_any_form_that_cans_reads` in `test_cans_starts.py`;
`test_a_flow_that_opposes_the_walls_or_the_wind_is_refused`, `test_a_flow_with_little_bulk_velocity_is_no_fluid_at_rest` and
`test_the_mean_flow_of_convection_may_outrun_a_weak_drive` in `test_foreign_starts.py`.
