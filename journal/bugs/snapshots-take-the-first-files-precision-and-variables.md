# A series of snapshots took its precision and variables from the first

**Found by.** A model that tested the clients and connectors.

**How it showed.** Whole snapshots were rounded to floats, and lost v, w and p.

**Cause.** Only the grids were compared.

**Fix.** A series of unlike files is refused, as one of unlike grids is.

**Test.** `no_series_of_unlike_snapshots` in `test_meant_inputs.py`.
