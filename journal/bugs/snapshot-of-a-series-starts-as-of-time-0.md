# One field of a series, used as a start, was converted as if it were of time 0

**Found by.** A model that tested the clients and their numbers.

**How it showed.** One time of `Results.snapshots()` was saved with xarray and given as a start. Convection whose wall had been
ramped long before got 3.16 times its velocity, and a flow over a wave began in antiphase with it. Both exited 0.

**Cause.** Such a file keeps its case, but has its time as a variable. Only the attribute was read, and its absence meant 0.
A field cut from `xr.concat` keeps the first field's attribute.

**Fix.** Either is read. If the parent's walls change in time, a file that has neither is refused, and so is one in which they differ.
The first try failed on the variable itself, since the reader could not select from a dataset that has no axes.
A field cut from a series that its user made without times has only the wrong attribute, which scaled one start by 0.52.
No value shows that, but netCDF's marks show that the file was saved again. Such a file now needs the variable, or
`initial.field_time`, wherever the time enters the conversion. The test of that found its twin: with `join="override"` the
field also keeps the first one's x, and began 0.61 off over a wave. Its x must now be where the frame had moved by its time.

**Test.** `test_a_field_saved_again_is_converted_as_of_its_own_time` and
`test_a_field_cut_from_a_series_meets_the_walls_phase_of_its_own_time` in `tests/system/test_scaled_starts.py`.

**Cost.** A single field of such a case that xarray saved again needs the key too. A series of different cases keeps the
first one's `case`, and nothing shows that; the conversion that is made is at least said.
