# A branch keeps its parent's wave

**Found by.** A model that tested starts and statistics.

**How it showed.** Under a wave of amplitude 0.5, a branch's w is off by 0.3 if the wave or the flow is reversed, and by 0.46
under a longer wave in a longer box. With a map, the latter also got a false mean w of 0.29.

**Cause.** `meet_place_and_walls` compares only the sizes of the wavenumbers. With a map it laid half of the new wave in the
stored box, which was then repeated.

**Fix.** A wave that does not fit the stored box is not laid, which ends the false mean. The rest is open: the layer should
be exchanged when the flow's direction along the wave changes, and be laid after the box is repeated.

**Test.** `test_half_a_wave_is_not_laid_in_a_box_that_is_then_repeated`.
`test_a_branch_has_the_layer_of_a_reversed_or_longer_wave` is expected to fail.
