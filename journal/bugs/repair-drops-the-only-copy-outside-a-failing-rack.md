# A repair dropped the only copy outside a failing rack

**Found by.** A model that tested saves and repair from outside.

**How it showed.** The one worker of the second rack had a full disk. After the first loss in the other rack, the repair
took its copy out of the manifest.

**Cause.** Making that worker the owner counted as a write, though it had the whole shard. The other plan used only
disks with room, and three workers were ranked above two and a rack.

**Fix.** The planner knows which file each node has, so a whole copy can change its role without being written. It
accepts no plan that is weaker in either part.

**Test.** `TheOnlyCopyOutsideARackIsKeptThoughItsDiskIsFull` in `tests/unit/leader/repair_test.cpp`, and
`BesideFullAndLeavingNodesItGivesNothingUpAndEnds` in `tests/unit/saving/rebuilding_test.cpp`.

**Cost.** A shard may be kept as four whole copies where fragments would take less disk.
