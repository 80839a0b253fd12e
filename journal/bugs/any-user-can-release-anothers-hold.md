# Any user could release another's hold

**Found by.** A model that tested orders, uploads and the HTTP API from outside.

**How it showed.** A user guessed a hold's id and released it, and the save was deleted under its reader.

**Cause.** A hold recorded no user.

**Fix.** Holds are kept under their user's name and their id.

**Test.** `NobodyReleasesAnothersHold` in `tests/unit/leader/transfers_test.cpp`.

**Cost.** None.
