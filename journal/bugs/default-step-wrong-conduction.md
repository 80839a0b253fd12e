# Conduction ended with a wall flux of the wrong sign

**Found by.** A model that tested the solver's answers from outside.

**How it showed.** In a slab heated from its walls, the flux was 33 times too large and negative, and a cell was hotter
than the walls.

**Cause.** No limit followed the diffusion of a mean profile. The implicit stages multiply stiff modes by -0.24, so a
jump rang. The velocity had the same fault between walls that start suddenly.

**Fix.** No mean may diffuse by more than a tenth of its range in a step, down to the thinnest cell's own time. A jump
in a wall's value is crossed in that time too. My first test of it still missed by 3.4%: the long step before the jump
ended a twentieth of the way into it, which heats the whole step. It now ends where the jump begins.

**Test.** `ConductionFollowsItsSeriesAfterAJumpAtAnyTime` and `AViscousFluidFollowsItsSeriesWhenItsWallsStart` in
`tests/unit/stepping/step_rule_test.cpp`, and `Scan.ConductionHasTheFluxesOfAShortStep`.

**Cost.** Some tens of short steps after a sudden start or a jump.
