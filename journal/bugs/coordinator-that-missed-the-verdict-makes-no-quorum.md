# A coordinator that was down at `accept-loss` made no quorum

**Found by.** A model that tested the operator's tools.

**How it showed.** After a sole survivor with older records, one coordinator was down as the loss was accepted. Started again
while a second was down or had lost its disk, it waited for ever to go back to the third's "newer records".

**Cause.** Its disk was still marked as doubted, and nothing told a disk that merely lags from one with another history. The
third would have prevailed only as its etcd started, and that was running.

**Fix.** A doubted disk names its doubt at random once it is in a quorum, anew at each start and whenever it joins or survives
alone. Those that are doubted with it store that name. If one of them has since been vouched for, the disk has only missed the
verdict, drops the mark, and starts as any other. Ages cannot tell this, since two histories pass through the same ages.
Letting the running one prevail was turned down: it goes on witnessing ages without a quorum, so older records could pass for newer.

**Test.** `test_one_that_was_down_as_the_loss_was_accepted_makes_a_quorum` in `tests/system/test_restores.py`.
`test_one_that_missed_the_verdict_and_went_on_alone_gives_way` and `NewerDisks` guard the other side.

**Cost.** `disk.json` has two more members, which earlier releases ignore. A disk that was stopped before another had greeted it in
the quorum still waited, which [a later rule](../doubted-disks.md) ended.
