# A start in a moving frame was accepted

**Found by.** A model that tested the clients and connectors.

**Symptom.** Under a pressure gradient, an HDF5 field began with a quarter of its flow rate. Under a flow rate, interpolation to finer cells
gave it a jet along each wall.

**Cause.** Only CaNS's fields were compared with the walls' velocity.

**Fix.** Any program's field is refused if its mean u runs past the walls', or surely misses it, or if its mean w is level beside them and
not theirs. The first try refused a coarse Ekman layer, which overshoots, so under rotation about y only a sure miss counts.

**Test.** `test_a_field_in_a_moving_frame_is_refused`.

**Slow frames.** One under 2% of the speed passed at first. Now one over 0.1% is refused if polynomials through two to seven planes
agree on it. Along x, u must also run past the walls, with no flow rate to make up for it. Along z, the bulk must move
about as fast: without that, a sine that did not quite meet its walls was refused. Asking for a level w missed real fields. Where they disagree, the same values
are a sound field on coarse cells. `test_a_field_in_a_slow_frame_is_refused` has both sides, and expects the last to fail.

No rule can find every frame: it adds a constant, so only the mean profile's end at the wall shows it. On that test's 24 cells, four sound fields
led to between -0.0058 and 0.0045 there, by polynomials through two to seven planes. Its frame is 0.008, and half of that would lie among them.

**Since 0.6.0.** A field that does not meet its walls [is refused until the case gives its frame](../doubtful-inputs.md#frames), and that test passes.
