# A follower never heard a new worker as a witness

**Found by.** A model that tested the fixes to the coordinators from outside.

**How it showed.** With one coordinator down, a follower whose etcd died did not start it again. It asked for the workers
to be started, though they were up.

**Cause.** It read only the first heartbeat of a line, and a new worker's first has no ages of disks.

**Fix.** It reads on until one has. [The other fix](no-leader-after-a-slow-spell.md) ends the same symptom, so no test
tells this one apart.

**Test.** `test_one_of_two_starts_its_etcd_again_without_a_witness` in `tests/system/test_sick_coordinators.py`.

**Cost.** None.
