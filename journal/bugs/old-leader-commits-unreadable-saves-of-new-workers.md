# An old leader committed new workers' saves in a form that nobody could read

**Found by.** A model that tested upgrades and the operator's tools from outside.

**How it showed.** Workers rebooted into the new package before the coordinators had it. The job's saves lost a member
of their manifests, and the last sound one was deleted.

**Cause.** A leader drops members that it does not know, and the new workers still called their assignments version 2.

**Fix.** They say version 4. Every earlier leader gives no attempt to a worker whose version is not its own. Saves that
were already spoilt in this way, by ce61c37 leading 78634f5, are not mended.

**Test.** `NoLeaderGivesWorkToALaterRelease` in `tests/unit/leader/releases_test.cpp` holds the rule for this leader.
Only a run with the old program shows the bug itself.

**Cost.** A worker that is restarted too early idles until the coordinators have been upgraded.
