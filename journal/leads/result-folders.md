# Leads on result folders

| Lead | Outcome |
| --- | --- |
| Ctrl-C on a `run` that has lost a worker exits 0 | Reproduced and fixed: [interrupted-run-exits-0-unsaved](../bugs/interrupted-run-exits-0-unsaved.md) |
| One lost snapshot blocks all later ones | Reproduced and fixed: [lost-snapshot-blocks-the-archive](../bugs/lost-snapshot-blocks-the-archive.md) |
| Old parts are deleted before their replacement exists; whole exports and part 1 take different locks | Fixed: [refused-export-replaces-the-diagnostics](../bugs/refused-export-replaces-the-diagnostics.md) |
| After a rollback, record files keep the abandoned history | Reproduced and fixed: [planes-get-other-steps-values-after-a-restore](../bugs/planes-get-other-steps-values-after-a-restore.md) |

Not yet tried:

- After such a rollback, abandoned records should stay in a folder if another archive has meanwhile freed the true ones of
  the same steps, or if a kill fell between the planes and their note. With a fixed `dt`, `archive` should replace a lost
  flow's snapshot without keeping it in `earlier`.
- When the first of two planes in one cell is dropped, the other's later records go to the first's file (seen once).
- `archive` exited 1 instead of waiting for a holder that was briefly down.
- An export before the first save has no scalar columns. `export` hangs with 16 open files.
- The Slurm script repeats `extend` in each allocation, which should remove an `until_converged` that was just met.
- `Results.probes()` cannot open `probes_2.h5`.
