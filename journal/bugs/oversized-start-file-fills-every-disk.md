# An oversized start field filled every disk

**Found by.** A model that tested orders, uploads and the HTTP API from outside.

**How it showed.** A field of 151 MB filled five disks of 50 MB, and other users' jobs stopped saving.

**Cause.** Nothing compared an upload with the room on the disks.

**Fix.** An upload is refused unless it fits with its fragments, beside running jobs' next saves and what others are
still sending.

**Test.** `OneThatCannotFitBesideThoseUnderWayIsRefused` in `tests/unit/leader/uploads_test.cpp`.

**Cost.** None.
