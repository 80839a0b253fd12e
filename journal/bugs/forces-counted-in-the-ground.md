# Forces were counted in the ground

Found by a model, before any release had solid ground.

**Symptom.** A steady flow over a map, driven by `force_x`, missed its stress balance by 17%, so it could never count as converged. Under a
geostrophic wind the budget of k missed by 14% of the ground's term, and the balance over square bars by 12%. The flows themselves were right.

**Causes.** The statistics summed each force over all points, but the ground's term answers only the fluxes, the pressure and the drive.
And the stress along z was compared with the fluid that the points of u see.

**Fix.** A force counts by each point's share of fluid, and each component has its own share. The three figures became 0.02%, 0.08% and 1.8%.
The `SolidGround` tests hold them.

**Left at first,** and [fixed before the release](drag-of-cubes.md). `stress/coriolis` comes from the planes' means, though the step interpolates a little of that force onto solid points. Over cubes of
two cells that are taller than the Ekman depth, the balance misses by 3.5%. A turbine's smoothed force is still counted where it reaches the ground.
