# A steady wake had a variance of pressure

**Found by.** A model that tested the statistics of flows whose answers are known.

**How it showed.** An average that keeps x gave a steady flow an rms p of 10% of the disc's jump.

**Cause.** Signals and products were interpolated apart, by six nodes, to the cells of the walls. Across a disc, the
interpolated square is not the square of the interpolated value.

**Fix.** The signals are shifted by their Fourier series, as planes and boxes are, and the products are formed afterwards.
The rms is now 0.1% of the jump, under that of a box at the same points.

**Test.** `test_a_steady_wake_is_laminar_and_has_no_variance_on_the_moving_grid`.

**Cost.** On a moving grid, each sample of such an average transforms its lines, and exchanges them twice along x.

**Not built.** The export could undo the interpolation, which would mend stored sums too. That is right only if the shifts
cover a cell evenly, which a fixed step can prevent.
