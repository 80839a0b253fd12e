# One damaged old snapshot made `unpack` refuse every generation

**Found by.** A model that built the kept copies, by reading.

**How it showed.** A changed bit in a snapshot or a run of rows was never noticed, and `unpack` then said that the place had no whole
generation. A file that had vanished was written again, but the sound generation before was thrown away.

**Cause.** Generations share those files. A file was trusted for its name and size, and a generation was all or nothing.

**Fix.** [Reading back, scrubbing, spare rows, and leaving damaged output out](../kept-copies.md#damage).

**Test.** `test_damage_to_shared_files_costs_no_save_and_is_mended`.
