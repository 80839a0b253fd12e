# A start that flowed along z passed for a fluid at rest

**Found by.** A model that tried CaNS's start `poi-y`.

**How it showed.** Under a pressure gradient, the job began with a bulk u of 0 and a bulk w of 16, without a word.

**Cause.** Rest was judged by the bulk u alone. So a field in the frame of its bulk velocity passed too. Between sliding walls
only the speed counted, in any direction.

**Fix.** The mean profiles of u and w are measured. Another program's field is refused if its mean flow lies across the drive, or,
under a pressure gradient, if it has a profile but under half of that as bulk velocity. `scale = 1` takes it. It is not turned:
whether its author exchanged the axes or means a cross flow is not in the file.

**Test.** `test_a_flow_along_the_span_is_refused` and `test_a_flow_in_the_frame_of_its_bulk_velocity_is_no_fluid_at_rest` in
`tests/system/test_foreign_starts.py`.

**Cost.** Under rotation about x or y the mean flow may point anywhere, so it is checked there only against a wind or sliding walls.
