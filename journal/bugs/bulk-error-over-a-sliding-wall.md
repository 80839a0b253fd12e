# A free bulk velocity's error depended on the walls' frame

**Found by.** A model that tested the changing drives, averages and turbines before their release.

**How it showed.** The same flow had an error of 2.0% over a wall at rest, and of 0.06% over one that slid at -3.

**Cause.** The walls' velocity was taken off twice.

**Fix.** It is taken off once.

**Test.** `LeaveTheErrorOfAFreeBulkVelocityAsItIs`.
