# An open channel refused its own field

**Found by.** A model that tested the solver's fixes from outside, which saw it once.

**How it showed.** The `final.h5` of a rotating open channel with a canopy was refused as a start for the same case,
with "it has a wall there".

**Cause.** A slow mean flow at the lid was taken for a closed channel squeezed into an open one. Rotation can slow it as
much.

**Fix.** A file that carries its case says what it is, so only another program's field is judged in that way.

**Test.** `test_an_open_channels_own_field_is_taken_though_it_is_slow_at_the_lid` in
`tests/system/test_foreign_starts.py`.

**Cost.** None.
