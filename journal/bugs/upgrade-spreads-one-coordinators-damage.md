# The migration copied one coordinator's damage over two sound copies

**Found by.** A model that tested the first fixes of the coordinators' store from outside.

**How it showed.** A file's name was damaged on one of three. After an upgrade by the manual, the file was deleted
everywhere.

**Cause.** Our own fix. The first new leader begins while the last old coordinator is down, so two copies without
checksums voted, and the leader's won the tie.

**Fix.** If the copies differ, the term ends until the third can be read.

**Test.** `TwoCopiesWithoutThemThatDifferWaitForTheThird` in `tests/unit/coordinator/damage_test.cpp`.

**Cost.** With such damage nobody leads until the last coordinator is back.
