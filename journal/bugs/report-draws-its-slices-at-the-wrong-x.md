# The slices showed a wake at the wrong x

**Found by.** A model that tested the clients and connectors.

**How it showed.** The slowest air was drawn far from the hedge that made it.

**Cause.** The frame's velocity was added to u, but its travel was not added to x.

**Fix.** Each column takes the face of the moving grid that lies in it. A spectral shift would need whole lines, of
which a long box shows only a part.

**Test.** `each_pixel_has_the_exported_fields_value_at_its_place` in `test_plots.py`.
