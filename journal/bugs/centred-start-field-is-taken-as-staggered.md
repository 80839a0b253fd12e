# A centred start field was taken as staggered

**Found by.** A model that tested the clients and connectors.

**Symptom.** u and w moved by half a cell, and u's eddies were 15% wrong.

**Cause.** Coordinates that all three components shared were taken only to lack the faces.

**Fix.** Such a file is refused, unless it is free of divergence as it is, and so only mislabelled. So is one without coordinates whose
divergence shows it. That needs resolved eddies: turbulence on 16 cells did not show it.

**Test.** `test_a_velocity_at_the_cells_centres_is_refused`.
