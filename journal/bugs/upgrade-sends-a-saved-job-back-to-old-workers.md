# An upgrade sent a job back to workers that could not read its save

**Found by.** A model that tested the coordinators and the operator's procedures from outside.

**How it showed.** One reboot moved it to the old workers, which dropped their links on every order. It stayed there
beside idle new ones.

**Cause.** Staffing chose the commonest build, and knew nothing of what a build reads.

**Fix.** A dataset records the release that wrote it, and a job goes only to a build that is no older. Calling every
earlier worker outdated was turned down: no job could then restart between steps 2 and 3.

**Test.** `ASaveOfNewWorkersWaitsForNewWorkersAndSaysSo` and `AJobThatOldWorkersCanReadRunsAndRestartsOnThem` in
`tests/unit/leader/releases_test.cpp`.

**Cost.** Such a job waits for new workers, and says so.
