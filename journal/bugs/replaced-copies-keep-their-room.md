# Replaced copies kept their room

**Found by.** It was a known issue of 0.4.0. A model that tested recoding measured it.

**How it showed.** A finished job's files grew from 11 MB to 26 MB over outages of racks, and stayed so.

**Cause.** Only whole datasets were ever deleted. Replaced copies were kept on purpose, since two bugs of lost data had been mended by finding them
again.

**Fix.** They go once their dataset has had all that the listed workers could give, and at least three losses, for 30 s, while nothing reads or
rewrites it. Each copy that the manifest names of that shard must first be found sound. The worker reports each deletion as a loss, so an order that
a repair has overtaken cannot leave a copy counted. A backup's manifests can now name files that are gone, in a folder that is still there. So
`accept-loss` has all copies checked.

A model that then tested restores found two more effects. `node remove` accepted the absent workers to which data had moved since the backup, and
deleted copies counted as damage. A worker that has not told its files may now have any dataset from before a restore, and the first check
after one blames nobody.

A removed worker that returned kept its leftovers, since it was no former holder any more. Its first list of datasets now marks it for clearing.
Making it a former holder again was tried first, but a drain then let go of files that the records knew nothing of (`UnknownFiles`).
The mark is not stored, and at first only the leader that listed the worker anew set it, so a change of leader left the files. Now each leader sets it,
for any dataset of which a worker has files and is neither a holder nor a former one.

**Test.** `Drains.TheyFreeTheRoomOfTheCopiesThatWereMoved`, `Leftovers.*`, and `test_the_copies_that_a_drain_has_replaced_are_deleted`.

**Cost.** A repaired shard is read once more. After `accept-loss` all data is read once, and `protection` is 0 until then. Old copies no longer help
after a loss beyond `protection`.
