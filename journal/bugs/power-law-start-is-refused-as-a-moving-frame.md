# A power law was refused as a moving frame

**Found by.** A model that tested the fixes of starts and statistics. No release had it.

**How it showed.** A start file with the 1/7 law was said to miss its walls by 0.4.

**Cause.** Fine cells were taken for proof that the field had a viscous sublayer, which a polynomial can follow to the wall.

**Fix.** A profile that stops short of its walls is no sign of a frame if it bends sharply in the first three cells, with an exponent that
does not rise. One that runs past them is refused as before. That did not help the bare arrays of a quickly pulsating flow, whose Stokes layer
runs backwards within one cell. So under a pulsation the miss must also exceed the part of the swing that the cells do not resolve.

**Test.** `test_a_profile_that_steepens_to_its_walls_is_no_moving_frame` and `test_a_thin_stokes_layer_is_no_moving_frame`.

**Cost.** Such a profile in a frame that is slower than its first cell is accepted, as is a frame within that part of a swing.
