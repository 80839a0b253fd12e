# The ground's drag did not balance the forces on the fluid

**Found by.** A model that tried solid ground before its release.

**How it showed.** In steady flows on 8 to 24 cells each way. The flows themselves were right, and only what was measured changed.

| Flow | Figure | Before | Now | Exact |
| --- | --- | --- | --- | --- |
| A cube of 4 cells in an eighth of the box | Wall stress | 0.8435 | 0.8747 | 0.875 |
| One of 3.44 cells | Wall stress | 0.9191 | 0.9202 | 0.9205 |
| An Ekman layer over cubes of 2 cells | Stress balance | 0.035 | 0.0005 | 0 |
| | Wall stress | 0.470 | 0.524 | |
| A turbine over a floor that cuts its lowest cells | Stress balance | 0.009 | 4e-9 | 0 |
| A turbine one cell ahead of a bar | Stress balance | 0.011, while still settling | Refused | |

**Causes and fixes.**

- A point on a cube's side is solid, but half of its cell is fluid, whose drive was lost. Each point now has a solid share of its own, and that fluid counts with the
  open column beside it. Cubes then have their true volume wherever their sides lie, and so has their mean height, which had been sampled at the cells' centres.
- The Coriolis force on a point comes from its four neighbours, so a solid point gets some of the fluid's. The drag left that out, as it does a force on the ground's
  own volume. It now takes it.
- A disc's force is spread a cell beyond its rim, and four cells up and down the stream, but only the disc itself had to clear the ground. Now all of it must.
  In a cell that is partly ground it counts by the fluid's share.

**A wrong turn.** I first let the new shares count in the work too. The Ekman layer's energy residual rose from 0.07% of the dissipation to 4.7%, since the step's
energy is that of whole cells. So the formula now has two parts, and only the force on the point itself does work. That also took the turbine's residual from 3.4% to 2e-6.

**Tests.** `Ground.CubesHaveTheirTrueVolume...`, `TheDragAndWorkOfCoarseCubes...`, `SolidGround.CoarseCubes...`, `SolidGround.ATurbineCounts...`, and the last three of `test_maps.py`.
