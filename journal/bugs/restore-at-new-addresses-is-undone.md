# A restore at new addresses was undone after it had confirmed a change

**Found by.** A model that tested the latest fixes to the coordinators.

**How it showed.** Two coordinators and the workers were restored, the two at new addresses. They confirmed a new user, and were killed within a second.
When all three started, the abandoned records came back in 7 of 10 tries, and once there was no quorum.

**Cause.** Of two that have moved, one joins the other afresh and drops its own note of the restore. The first answer waited only until each disk's *own*
note was vouched for, so not until the joiner had taken the heir's. It then sided with the third. The wait also passed over a coordinator whose last
greeting was from just before the quorum, and it ended after 3 s whatever the disks said.

**Fix.** The first answer waits until a majority of the disks hold every note that is vouched for in the quorum, whoever it names. If the disks that
answer show that they do not, requests are refused until they do. Notes pass on ten times a second, in place of once, which keeps the wait short.

**Test.** `test_a_restore_at_new_addresses_keeps_its_first_change`, and `Forks.AreNotNotedByOneThatHasJoinedUntilItHasTheVouchedNote`.

**Cost and limit.** Some tenths of a second before the first answer after a restore. A restored pair of which one cannot write `disk.json` answers nothing.
A coordinator that votes in etcd but answers no greeting is awaited for only 3 s, or a cluster that was once restored could not serve through such a cut.
