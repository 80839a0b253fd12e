# Reading inventories took most of a starved leader's time

**Found by.** The trial of [the fix before](inventories-keep-a-leader-behind.md): `benchmarks/coordinator/overrun_leader.py
--workers 1000 --datasets 600 --share 0.1 --seconds 60 --kill-leader`.

**How it showed.** Rows were up to 34 s late, no save might commit for a minute, and the leader could be replaced once.

**Cause.** A leader reads every inventory once, and again whenever a save comes or goes. It made a JSON tree of each, at 14 allocations for
a dataset. Making and freeing trees filled the top of its profile, and its own use of an inventory was a small part.

**Fix.** `decode_heartbeat` reads the inventory straight from the frame. Nothing that is sent has changed. The simulated workers now also delete
what they are told to, so that their inventories change with each save, as real ones do.

| The longest wait for a row, one run a line | Before the leader is killed | After | Changes of leader unasked |
| --- | --- | --- | --- |
| 21d15ea, inventories that never change | 24 s | 34 s | 0 |
| Fixed, likewise | 7 s | 15 s | 0 |
| 21d15ea | 34 s | 26 s | 1 |
| Fixed | 4 s | 10 s | 0 |
| Fixed | 11 s | 15 s | 0 |
| Fixed | 24 s | 18 s | 2 |
| Fixed, with no datasets | 3 s | 15 s | 0 |

The machine was very busy throughout. No run lost a worker. The wait after the kill includes the election. Both changes in the sixth run
followed an etcd that did not answer in time. It shares that tenth of a core, and a leader that cannot commit for 7 s must give way, so that remains.

**Test.** `Heartbeats.ALongInventoryIsReadWithNoAllocationForEachDataset` counted 8,631 allocations for 600 datasets without the fix. The
protocol's fuzzer uses the new reader.

**Cost.** The members of a `DatasetId` are named in a second place, which `Heartbeats.AreReadAsTheyWereWritten` holds to the first.
