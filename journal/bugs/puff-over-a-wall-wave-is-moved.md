# A puff over a wall wave is moved

**Found by.** A model that tested starts and statistics.

**How it showed.** A puff that was added at x = 1 to a field of millrace's began at 4.46.

**Cause.** `meet_place_and_walls` moved every free field onto the walls' wave.

**Fix.** A file that holds a scalar which its own case lacks has been edited. It lies where its x says, and the laminar layers are exchanged.
A branch that only names a new scalar is still moved exactly.

**Test.** `test_a_puff_that_is_added_over_a_wall_wave_lies_where_its_x_says`.

**Left.** An edit of the file's own arrays moves with the flow and the wave, which continues the edited flow exactly, and the conversion says how far.
Holding it in place would [part it from an unedited twin](edited-own-field-is-moved-along-x.md). `test_a_jet_over_a_wall_wave_lies_where_its_x_says`
holds the remedy, and expects the rest to fail.

**Tried and dropped.** Holding every file in place, and exchanging the laminar layers. The jet then lay where its x said. But the wall power of
unedited branches jumped by 0.5 to 23%, in all four cases of `test_a_flow_keeps_its_place_on_the_walls_wave`, whose limit is 0.2%.
To serve both, a child's wave must begin at its parent's phase, which needs a new setting in the stored case.
