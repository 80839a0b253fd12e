# Convection kept the shear of its start

**Found by.** The model that mended the Nusselt numbers, by looking for the same mistake.

**How it showed.** Rolls whose flow rate had been stopped long before had wall units and error bars.

**Cause.** Whether a flow is sheared was asked of the whole case, and not of the span.

**Fix.** The verdict decides it for its span, and every figure goes by that. A flow that coasts without convection stays
sheared.

**Test.** `test_convection_whose_drive_has_stopped_has_no_shear`.

**Cost.** None.
