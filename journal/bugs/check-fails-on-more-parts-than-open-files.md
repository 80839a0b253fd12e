# With too few open files, `check` gave only HDF5's message

**Found by.** A model that tested the clients and connectors.

**How it showed.** `check` and `submit` said "normalization method not implemented yet" of a sound field.

**Cause.** That is how [a part that cannot be opened](../missing-parts.md) fails.

**Fix.** The message now names the limit on open files. The read still fails.

**Test.** `check_names_the_limit_on_open_files` in `test_transfers.py`.
