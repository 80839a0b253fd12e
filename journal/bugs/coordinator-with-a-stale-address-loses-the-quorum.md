# A coordinator that had moved with its records kept its old address in etcd

**Found by.** A model that tested the operator's procedures from outside.

**How it showed.** After `cluster replace`, a coordinator started with its old folder, or with a backup from before. It was
`up`. When another then lost its disk, the quorum could end for good. One that fell far behind stayed `joining`, and two that
had moved made no quorum together.

**Cause.** etcd kept the old address, which does not show while the member makes the calls. A joining coordinator took every
member at an unknown address for its own predecessor, and removed it.

**Fix.** Before it counts as `up`, a coordinator finds its member by name and stores its address. It does so through another's
etcd if it can, since one that needs the database cannot reach a quorum until then. One that joins spares the voters of
coordinators that answer and have records.

**Test.** `test_two_that_have_moved_with_their_records_outlive_the_thirds_disk` in `tests/system/test_moved_coordinators.py`.

**Cost.** None.
