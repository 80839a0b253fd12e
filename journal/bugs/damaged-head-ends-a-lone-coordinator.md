# A damaged head ended a lone coordinator at every start

**Found by.** A model that tested the coordinators and the operator's procedures from outside.

**How it showed.** It exited with an error from the JSON parser.

**Cause.** The head had no checksum and no spare.

**Fix.** It needs no spare. Neither terms nor transactions can outnumber etcd's revisions, so a new head takes the
revision for both. The digest is worked out again from the entries and their spares.

**Test.** `ALoneCoordinatorLosesNothingToAnyOneKeyValueOrFile` in `tests/unit/coordinator/damage_test.cpp`.

**Cost.** The term's number leaps.
