# An export that was cut off for over a minute exited 2

**Who found it.** A model that tested the clients as a researcher uses them.

**How it showed.** The client lost its network for 75 s while it exported a running job. It then said "there is no dataset", with
the status of bad input, and left new statistics beside an earlier export's field. The manual says that it waits ten minutes.

**Cause.** A hold lasts 60 s. The job had saved again, and the held save was gone. `pack` had the same mistake.

**Fix.** Unless they are parts, both take a new hold and begin again, up to three times, and then exit 1. A longer hold would have made every killed export
keep a save on the workers' disks for ten minutes.

**Test.** `test_a_transfer_whose_hold_has_lapsed_begins_again`.

**Cost.** None.
