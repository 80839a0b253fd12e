# A killed `pack` and `scancel` left files behind

**Found by.** Models that tested packs and Slurm.

**How it showed.** The replaced pack's data stayed in its folder. The saves stayed in each node's `$TMPDIR`.

**Cause.** `pack` removed only what the index that it replaced had named. Slurm starts no step in a job that it is ending.

**Fix.** A pack in one part removes the data and rows that have no index. A step waits on each node from the start, and removes
the saves once the script says that a pack has the last.

**Test.** `a_pack_removes_what_a_killed_one_had_replaced`, `sigterm_gives_a_pack_of_every_step_by_parts` and
`tests/slurm/chain.py`.

**Cost.** One more idle step in each allocation. A node that Slurm has dropped still keeps its files.
