# One hung disk stopped all of a job's saves

**Found by.** A model that tested saves and repair from outside.

**How it showed.** With `fsync` hanging on one member, the job stepped on unsaved beside six idle workers, even after
`drain`. With writes hanging it stood still for over 15 minutes.

**Cause.** Only an error ended a save, and a hung disk gives none.

**Fix.** A worker that is late with its shard, or on which a copy has failed, tries its disk with a small file on a
thread of its own. After 30 s without an answer the disk counts as full, and the job leaves it. The testing model's case saves
again after 41 s.

I decided against a plain deadline on the save, which would have rolled back a job whose link was only slow, and against
trying every disk all the time, which adds syncs to healthy machines. A deadline of ten times the limit on a standstill
remains, for a single file that hangs and for workers of earlier builds.

**Test.** `test_a_job_leaves_a_worker_whose_disk_hangs` in `tests/system/test_sick_disks.py`, which fails on 78634f5.

**Cost.** The steps since the last save. A small sync every 3 s on a suspect disk. A disk so busy that this takes 30 s
is treated as hung. One optional member each in heartbeats and orders.
