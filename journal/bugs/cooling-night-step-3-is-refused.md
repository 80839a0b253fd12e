# The cooling night's third step was refused

**Found by.** A model that tested the Python package, the reports and the manual from outside.

**How it showed.** The last section of `docs/stable-layer.md` exited with status 2 as written.

**Cause.** Its case has a `statistics.start_time`, which lies after the end that step 3 sets. The refusal is right, and
the page was wrong.

**Fix.** Step 3 sets `statistics.start_time` too.

**Test.** `test_the_worked_page_runs_on_a_small_grid[True]` in `tests/system/test_inflow.py`, which takes its commands
from the page.

**Cost.** None.
