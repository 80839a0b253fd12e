# A sliced map was refused

**Found by.** A model that tested the clients.

**How it showed.** A map from xarray's `isel(z=0)` was refused, though the manual lets a dimension be left out. No release had this bug.

**Cause.** The lone coordinate that xarray keeps was taken for a crop to one plane.

**Fix.** A number without a dimension is no coordinate. A dimension of one cell is still refused.

**Test.** `test_a_dimension_may_be_left_out_but_not_cropped_to_one_cell`.

**Cost.** None.
