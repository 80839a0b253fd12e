# A coarse CaNS field lost a frame that it did not have

**Found by.** A model that tested start fields from outside.

**How it showed.** The bulk velocity fell by 17 to 35% if the first cell's centre was above about 5 wall units.

**Cause.** A parabola through three coarse cells of a turbulent profile stops far short of the wall's velocity, and the
gap was taken for a frame.

**Fix.** The difference between a line and a parabola says whether the cells resolve the wall. If they do, frames down
to 2% are seen, where the limit was 10%. If not, only a gap of the other sign is a frame, and it is refused where its
size is unsure and no flow rate would correct it. A frame that is taken out is named in a warning.

**Test.** `test_a_cans_frame_must_be_stated_unless_fine_cells_settle_it` in `tests/system/test_cans_starts.py`.

**Cost.** Coarse fields in a moving frame, under a pressure gradient, are refused. On coarse cells a frame slower than
the gap cannot be seen [without the run's input](cans-slow-frame-on-coarse-cells.md).
