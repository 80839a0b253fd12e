# A run of 0.2.0 takes new ports once, and its other users lose it

**Found by.** A model that tested the fix for [a copied run of 0.2.0](copy-of-a-last-releases-run-keeps-its-ports.md) from
outside. That fix causes it.

**How it showed.** A user who had been added to a run's cluster got "no coordinator answers" after the upgrade.

**Cause.** Such a folder cannot be told from a copy of itself.

**Fix.** None. The old bug let one run's orders and archive reach another, which is worse. The changelog has the upgrade step.

**Test.** `test_a_copy_of_an_earlier_releases_run_takes_new_ports` holds the move.

**Cost.** Those users need the new `cluster.json`.
