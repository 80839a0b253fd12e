# A branch keeps its parent's wave

**Found by.** A model that tested starts and statistics.

**How it showed.** Under a wave of amplitude 0.5, a branch's w is off by 0.3 if the wave or the flow is reversed, and by 0.46
under a longer wave in a longer box. With a map, the latter also got a false mean w of 0.29.

**Cause.** `meet_place_and_walls` compared only the sizes of the wavenumbers, but a layer also depends on the flow's velocity along its wave.
With a map it laid half of the new wave in the stored box, which was then repeated.

**Fix.** The layers are exchanged unless that velocity agrees too. `Converted` repeats the stored box until it holds whole waves, and
allows for the stretch that follows.

**Test.** `test_half_a_wave_is_not_laid_in_a_box_that_is_then_repeated` and `test_a_branch_has_the_layer_of_a_reversed_or_longer_wave`.
The second still missed by 0.06 after the fix, since its reference ran a part of a step past phase 0. With a fixed step the miss is 0.005.

**Cost.** Such a file is uploaded with those repeats.
