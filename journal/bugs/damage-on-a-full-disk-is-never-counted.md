# Damage on a full disk was never counted

**Found by.** A model that tested saves and repair from outside.

**How it showed.** The background check found a flipped bit on a full disk again and again, while `protection` read 3
and `nodes` counted no damage.

**Cause.** The holder opened the new copy's file before it sent its finding. On a full disk that threw, and the answer
had only the error.

**Fix.** The finding is sent whether or not the copy can be written again, and the copy is then rebuilt on another disk.

**Test.** `DamageIsReportedThoughTheCopyCannotBeWrittenAgain` in `tests/unit/saving/verdicts_test.cpp`.

**Cost.** None.
