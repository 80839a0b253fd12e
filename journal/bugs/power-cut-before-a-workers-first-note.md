# A power cut before a worker's first note left two coordinators waiting

**Found by.** One failure of `test_power_cuts.py`, and a model that checked my change to that test.

**How it showed.** In a cluster under a second old, the worker that returned had a save but no note. Two coordinators waited
until the third came. Nothing is lost, and 0.2.0 recovers. I first took it for an empty disk, and the test for wrong.

**Cause.** A worker with no ages of disks is no witness. A note was written only when the mark changed, and a new cluster's
first orders have none, so the ages waited for the next heartbeat's answer.

**Fix.** The first ages are written at once. That write begins before any solver does, and a save needs several more on the
same disk. I did not make the worker wait for it, since on a slow disk it would fall silent as it joined. Nor may a worker with
no note count: that is [how two old disks made a quorum](empty-worker-vouches-for-an-old-disk.md).

**Test.** `Witness.TheFirstOrdersOfANewClusterAreNotedThoughTheyHaveNoMark`. The power cuts of `tests/system/test_power_cuts.py`
no longer wait for the notes, and one comes as a new cluster's first job ends. That one replaces a test that deleted the note,
and so asked for the unsafe rule.

**Cost.** One more write of a sector, once.
