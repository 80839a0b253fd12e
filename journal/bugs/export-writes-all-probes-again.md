# An export wrote all of the probes again to add one record

**Found by.** A model that tested the clients and connectors.

**How it showed.** It wrote 15 MB for 0.14 MB.

**Cause.** A series grew in place only from 16 MB on.

**Fix.** The probes' file grows from 2 MB on.

**Test.** `the_probes_files_grow_in_place` in `test_growing_planes.py`.

**Cost.** From that size on, its bytes depend on when it was exported, and its readers need HDF5 1.10.
