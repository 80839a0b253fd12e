# Leads on result folders

| Lead | Outcome |
| --- | --- |
| Ctrl-C on a `run` that has lost a worker exits 0 | Reproduced and fixed: [interrupted-run-exits-0-unsaved](../bugs/interrupted-run-exits-0-unsaved.md) |
| One lost snapshot blocks all later ones | Reproduced and fixed: [lost-snapshot-blocks-the-archive](../bugs/lost-snapshot-blocks-the-archive.md) |
| Old parts are deleted before their replacement exists; whole exports and part 1 take different locks | Fixed: [refused-export-replaces-the-diagnostics](../bugs/refused-export-replaces-the-diagnostics.md) |
| After a rollback, record files keep the abandoned history | Reproduced and fixed: [planes-get-other-steps-values-after-a-restore](../bugs/planes-get-other-steps-values-after-a-restore.md) |
| With a fixed `dt`, `archive` replaces a lost flow's snapshot without keeping it | Reproduced and fixed: [restored-run-keeps-snapshots-of-the-lost-flow](../bugs/restored-run-keeps-snapshots-of-the-lost-flow.md) |
| When the first of two planes in one cell is dropped, the other's later records go to the first's file | No wrong number: the two files had the same place, variables and records, so nothing tells them apart |
| `archive` exits 1 beside a holder that is briefly down | Not reproduced. With its only worker dead for 25 s it waited, said why, and ended whole |
| `export` hangs with 16 open files | Not reproduced with limits of 16 to 64. With 10 it exits 1 and names the cause |
| An export before the first save has no scalar columns | No bug. It has no rows either, and the next export writes the file anew |
| The Slurm script repeats `extend`, which removes an `until_converged` that was just met | Fixed with [slurm-does-not-requeue-if-time-ends-during-the-export](../bugs/slurm-does-not-requeue-if-time-ends-during-the-export.md) |
| An export that lists no snapshots still locks `snapshots/` | Meant. The folder's archived snapshots may be of a flow that was given up |
| After a rollback, abandoned records stay in a folder if an archive has freed the true ones | Reproduced and fixed: [lost-flow-stays-if-an-archive-took-the-true-records](../bugs/lost-flow-stays-if-an-archive-took-the-true-records.md) |
| Saves stay in `$TMPDIR` after `scancel`, or once Slurm has dropped a node | [The first is fixed](../bugs/leftovers-of-pack-and-scancel.md). Nothing can run on a dropped node |
| `inflow` uses a plane that was dropped early, if no other across x goes on | Seen once. No wrong number: it prints the span that it wrote |
| A `watch` or `archive` that waits on a run whose folder is then renamed stays on the old ports | [Fixed](../bugs/small-faults-of-a-runs-folder.md) |
| An empty `place.json` stops `run` with "is damaged" | [Fixed](../bugs/small-faults-of-a-runs-folder.md) |
| `moments/vp` differed from a value made at the faces by up to 0.28 of the rms product on coarse grids, and one flow's `flux_z` by 4% | The numbers are right, and the manual's definitions were not exact: [covariances-were-not-defined](../bugs/covariances-were-not-defined.md) |
| In convection, the error bars of `uu` covered only 15% of 56 seeds | Reproduced, with 12%, and 51 of the 56 were called converged. No wrong number: the rolls choose x or z, and [for its own direction](../../docs/accuracy/validation-error-bars.md#convection) a run's bars cover 95%. At Ra 10,000 each of 16 seeds ends in steady rolls with `uu` of 0 or 0.0438, so no estimate from one run could cover their mean. Watching `uu` - `ww` for drift would only refuse the 13 runs whose rolls turned, which are the nearest to that mean. A run 60 times as long has 0.026 and 0.033 for `uu` and `ww`, each to 0.003. Such errors are now [withheld](../withheld-statistics.md#convections-rolls) |
| A leader that crashes as an unpacking ends could leave the save listed as a snapshot too | Reproduced and fixed: [unpacked-save-is-listed-as-a-snapshot](../bugs/unpacked-save-is-listed-as-a-snapshot.md) |
| A sweep over `solver.precision` skips the check of a stored scalar's range | True by reading, and no wrong number: the solver makes the same check as it starts |
| A scalar's `noise` is added to a stored start too | Meant, as the manual says |
| `export 180` takes a run's folder that is named with digits for a job's id | [Fixed](../bugs/small-faults-of-a-runs-folder.md) |
| Ctrl-C on `run` in a pipe, or a closed terminal, saves but exits 1 | [Fixed](../bugs/small-faults-of-a-runs-folder.md) |
| `Results.diagnostics()` needs `summary.json`, which a first run has yet to write; a set of probes with no records at first may be numbered differently in two folders | The first by reading only. [The second is fixed](../bugs/probes-are-numbered-differently-in-two-folders.md) |
| In S3, running a finished part again can spoil an export | No longer: a later save [goes to a subfolder](../one-content-for-a-name.md) |
