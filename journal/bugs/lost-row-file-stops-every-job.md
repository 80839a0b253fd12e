# A lost file of rows took the step back, and then ended every term

**Found by.** A model that tested the coordinators and the operator's procedures from outside.

**How it showed.** After one bit in a sealed file the job's step fell to 0. Its next row then ended the leader's term,
again and again.

**Cause.** The loss was only logged. The leader's log then ended at the save, and the store's at the last row.

**Fix.** A lone coordinator has a spare of the file. If that is lost too, each lost row keeps its place, marked by a
time that is not a number. The step stands, the job goes on, and a read of those rows fails and names them. Rows that
are computed again replace the marks only in the leader's memory, so that job's export still fails; a new job can start
from its save.

**Test.** `LostRowsKeepTheirPlacesInTheLog` in `tests/unit/coordinator/damage_test.cpp`, and
`LostRowsAreComputedAgainWithoutTheStepGoingBack` in `tests/unit/leader/losses_test.cpp`.

**Cost.** None.
