# After a spell of slow disks, one crash left no leader

**Found by.** A model that tested the fixes to the coordinators from outside.

**How it showed.** The two others restarted their etcd, to shorten its elections again, and then waited for workers.

**Cause.** Every start of etcd asked for witnesses that its disk was no old copy, although the same process had just had
that disk in a quorum. The restart for slow disks was new, and made this common.

**Fix.** A coordinator that has been in a quorum since it began needs no witness.

**Test.** `test_one_of_two_starts_its_etcd_again_without_a_witness` in `tests/system/test_sick_coordinators.py`.

**Cost.** None.
