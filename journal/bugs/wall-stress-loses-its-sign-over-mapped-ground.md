# The wall stress lost its sign over a map

**Found by.** A model that tested flows, forces and solid ground.

**How it showed.** A flow that swung to and fro had a large mean `wall_stress`.

**Cause.** The column took magnitudes whenever anything might turn the flow, as any map or yaw may.

**Fix.** It does so only where the manual says: between sliding walls, and under rotation about y.

**Test.** `Ground.TheStressOverAMapKeepsItsSign`.

**Cost.** Such jobs have other rows.
