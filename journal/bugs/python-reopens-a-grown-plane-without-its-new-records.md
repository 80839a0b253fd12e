# Python opened a grown plane without its new records

**Found by.** A model that tested the clients and connectors.

**How it showed.** With HDF5's locks off and the plane still open, it had 140 of 200 records.

**Cause.** HDF5 gives a second opening of one file the first one's cache.

**Fix.** The count of records is also read through a stream, which HDF5 does not share. If it differs, the dataset is
opened that way. Doing so always would keep datasets from being pickled.

**Test.** `python_sees_the_new_records` in `test_growing_planes.py`.
