# A job whose case was lost crashed its export, and the coordinator

**Found by.** A model that tested the first fixes of the coordinators' store from outside.

**How it showed.** Both died of SIGSEGV. A lost manifest or attempt gave a raw error.

**Cause.** An empty case stands in for the lost one, and holds and branches used its grid.

**Fix.** Both are refused with the name of what is lost.

**Test.** `WhateverNeedsALostRecordOfAJobNamesIt` in `tests/unit/leader/losses_test.cpp`.

**Cost.** None.
