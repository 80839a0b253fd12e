# Renewing the certificates cut a running coordinator off from its etcd

**Found by.** A model that tested the coordinators and the operator's procedures from outside.

**How it showed.** After step 1 of a renewal a lone coordinator stopped answering.

**Cause.** It and its etcd read some of the files again for each connection, and kept others.

**Fix.** Both use a copy that the coordinator makes in its data folder as it starts.

**Test.** `test_a_running_coordinator_takes_no_notice_of_a_renewal` in `tests/system/test_sick_coordinators.py`.

**Cost.** The data folder, which only its owner can read, and so its backups, hold `coordinator.key`.
