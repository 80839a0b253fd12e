# One coordinator's later key locks the workers out of a restored cluster

**Found by.** A model that tested the fixes for restored and moved coordinators.

**How it showed.** A cluster was restored, with its cluster folders, to before a `cluster rekey`. The third coordinator came back with an empty data
folder and the later `node.key`. `nodes` blamed the other two. After a change of leader the third led, and all workers were down. 0.4.0 fails too.

**Cause.** In `describe_key`, a key that any coordinator has dropped is wrong, however many have it.

**Fix.** The keys are just as when two coordinators are rebuilt with a leaked one, where the majority must lose. But there the records have been
used with the later key, and here they have not. So `disk.json` notes the last key that a worker or most coordinators used with its records.
A later key is *undone* if no disk of this history has that note, no worker calls with it, and workers call a restored coordinator with a key that it dropped.
Counting workers alone would have let whoever has a leaked key pose as them.

**Test.** `test_a_later_key_does_not_outvote_a_cluster_that_was_restored`. `test_a_worker_with_the_dropped_key_does_not_bring_it_back_while_the_rest_are_off`
guards the other side.

**Cost and limit.** One more field. If any worker still calls with the later key, that key counts, and `nodes` says to copy it to the others.

**That test failed now and then,** for two reasons. Neither was in `is_undone`, which had been the guess.

- The leader answered as soon as workers had vouched for the backups, but the disks noted that up to half a second later. A third coordinator that
  started in between took them for outdated copies, and they gave way to it (1 run of 12). The first answer after a restore now waits for those notes,
  for 3 s at most: `test_restored_records_are_shown_only_once_their_disks_note_that_they_count`. A third that starts *before* any answer may still prevail, as it should.
- A backup from the first moments of a cluster has no stamp, and was known for a copy only if it was born half a second after the original (1 run of 40).
  That allowance is for two clocks, but both times are births, so it is now 10 ms: `Disk.SoIsOneThatIsMadeAtOnce`.
