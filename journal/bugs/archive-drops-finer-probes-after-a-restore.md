# An archive deleted probes that it had never written

**Found by.** A model that tested the clients and connectors.

**How it showed.** A restored job took its probes at every step, where the folder had every tenth. 72 of 80 records were
lost.

**Cause.** Only the latest record that both had was compared.

**Fix.** After a restore, and in any archive that moves, each of the cluster's instants up to the file's last must be in
the file. Otherwise the series is written anew.

**Test.** `probes_that_a_restored_job_takes_more_often` in `test_only_copies.py`.

**Cost.** An export after a restore reads the instants of every dataset.
