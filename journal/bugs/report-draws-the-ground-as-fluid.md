# A report drew solid ground as slow fluid, and the spectrum of its pressure

**Found by.** A model that tried the live page and the report in a browser.

**How it showed.** A run over cubes had both. Its note also gave the roughness without errors or a unit.

**Cause.** The figures knew nothing of `[surface]`.

**Fix.** Pixels in the ground are grey, and are left out of the colours' range. A plane that cuts the ground has no
curve for p. The note has errors and units.

**Test.** `a_report_shows_solid_ground_as_such` in `test_plots.py`.
