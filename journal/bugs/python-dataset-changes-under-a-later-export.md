# An open dataset gave a later export's values

**Found by.** A model that tested the clients and connectors.

**How it showed.** `snapshots()`, and `field()` of parts, kept their coordinates and read other values.

**Cause.** Each read opens the file again by its name.

**Fix.** A read fails if the file's `identity` has changed.

**Test.** `an_open_dataset_gives_no_later` in `test_meant_inputs.py`.
