# The changes from 0.1.0 to 0.2.0, by commit

0.1.0 is b75950a. Users also ran ce61c37, as the head of main, and it calls itself 0.1.0 too. These are the two lists as they
were kept, each against the build before it. [The changelog](../changelog/0.2.0.md) joins them, and leaves out the faults of
features that 0.1.0 did not have, unless they spoiled a result.

## From ce61c37 to af2901d

Everything that ce61c37 and 0.1.0 stored opens, and their jobs go on from their saves. The arithmetic has changed, so they go on in a new lineage.

### Results of ce61c37 to repeat

Run these again:

| Runs | What was wrong |
| --- | --- |
| Compact vortices, and any flow whose `energy_residual` passed about 1% of the dissipation | The step added energy. A dipole's dissipation was 12% high |
| Scalars above Pr 1, or with fine structure in a smooth flow | Their gradients were low, by 7% at Pr 7 |
| Weakly damped internal or inertial waves | They gained energy |
| Averages over oscillating walls, with an adaptive step | Samples were weighted wrongly. The walls' power was 1.2% low in a laminar test |
| Those that `until_converged` ended under a pressure gradient | The bulk velocity could still be 2% short. Export for the new verdict, and `extend` if need be |
| `cases/stratified395.toml` | Its average began too early, so its Nusselt number was about 2% high. It now begins at time 600 |
| Stably stratified flows that turned laminar from the default start | The start did that |
| Those that started from a field over oscillating walls, or under another wind, other wall velocities or a reversed drive | The field was shifted or scaled wrongly, which spoils the first transient |
| Those that started from a CaNS folder with scalars, or from a scalar whose name had other capitals | The scalar was ignored |
| Those that started from a virtual HDF5 dataset with an absent source | It was read as zeros |

Make these again. They need no new run:

| Results | What was wrong |
| --- | --- |
| `uu`, `ww` and their spectra, with rotation about y or oscillating walls | They counted the mean flow's own oscillation. The skewness and flatness of u and w are NaN until the span holds only new samples |
| Exports and packs written by parts while the leader changed | The parts could be of two saves |
| Pages from `compare` whose reference had rows that begin with `#N/A` | Those rows were dropped |
| Plots of an open channel from `tools/plot_results.py` or the manual's snippet | They showed part of the depth |

### Upgrade steps

For a cluster ([docs/cluster.md](../docs/operations/cluster.md) has the whole procedure):

- Restart the coordinators first, then the workers, and give users the new client; the old one cannot `pack`. A job that was paused with `saved_step` below `step`
  needs `pause` once more before its workers restart. `protection` may read low for a while, as copies are checked.
- **Slurm:** replace your copy of the manual's script with the new one, which calls `millrace-slurm`. The old one could begin again from step 0 and delete the good pack. Its folders go on as they are.
- **etcd:** bring every coordinator to 3.5.26 or a later 3.5, under this release, before any goes to 3.6.
- After all coordinators have been down, commands wait until a worker has called. If the workers are gone for good, run `cluster accept-loss`.
- The hook gets only its five variables, and what it starts is killed with it after 30 s. Use `setsid` for longer work.

For scripts:

- A job whose statistics, planes or snapshots would begin after its end is refused. To shorten a shipped case with `--set time.end_time=T`, add `--set statistics.start_time=0`.
- The shipped cases from Re_tau 550 up use mixed precision. Remove their `precision` line for double, `rk3` or a transposing solve.
- `pause` waits for as long as its save takes, and exits with 1 if shown steps are left unsaved. `delete` refuses a job that is still pausing.
- In the `folded/` groups of `statistics.h5`, `y` and `y_plus` run along the axes `y_folded` and `y_plus_folded`, so that `xr.open_datatree` opens the file. Paths and values are as
  before. To use the old names as dimensions in xarray, add `.swap_dims(y_plus_folded="y_plus")`. The root's `kx` and `kz` are coordinates along `x_mode` and `z_mode`.
- `free_disk_bytes` is null, not 0, until a worker has reported. `nodes` in a job's status can name a worker twice.

### Fixed

- A start field or an unpacked job could lose copies unnoticed while it arrived. A repair could hide a worker's other losses, or try to write to full disks for ever.
- Workers that were stopped together with the leader left without saving. `pause` during a catch-up left shown steps unsaved.
- Coordinators restored from a backup answered from their old records.
- One delayed save could put off the next for half an hour.
- Full disks could freeze a job, or keep any save from committing. They now get no rank and no fragment, and a job that cannot fit beside other programs' files is refused.
- A job with more very slow machines than spares neither replaced them nor shrank. `remove` of a worker with a slow disk failed.
- Cells much longer than wide could blow up. `rk3` kept a last stage that had failed its check.
- A flow that died, never began or was still speeding up could be called converged. `amend` switched `until_converged` back on after `extend`, and steps that were given up counted as turnovers.
- A start with one component in other units, and a buoyant scalar that can only stay uniform, are refused. So is a number that is too large, as such.
- `unpack --part` run again made a second job. A deleted job's end did not reach the hook. `--set` did not replace a key's rival inside a list. `compare` refused columns of text.

### Changed

- One rule decides whether a job stays, takes spares, doubles ranks up or shrinks ([slow machines](../docs/operations/slow-machines.md)). A move needs no save, and spares keep a solver ready.
- The step also follows the errors that it is seen to make. Resolved turbulence keeps its step, and coarse grids get one up to 1.55 times longer. A stored start begins at a quarter of the step.
- A stored start is converted from its own case to the new one; `scale = 1` keeps it as it is. Stably stratified flows start near their steady state.
- The verdict names what is still changing, and a job that convergence ended says so.
- `rk3` holds one more velocity.

### Added

- [Mixed precision](../docs/accuracy/precision.md): `[solver] precision = "mixed"`, and `bench --precision`. Results name their precision, and `plan` gives the time in both.
  `[solver] far_field` accepts `"auto"` and `"exact"`, which change nothing.
- For [stable boundary layers](../docs/research/stable-layer.md): a scalar's `initial`, wall values and fluxes that change in time, `[sponge]`, `cases/cooled_ekman500.toml`, aligned planes, and `inflow`.
- Surface-layer results in the files and the report, for old jobs too. Every dataset has `units` and `long_name`.
- `millrace.open_sweep` and `Results.tree()`. `compare` labels curves by the keys that differ, and `plan` takes `--set`.
- The live page gives a down coordinator's cause, which ones to start, and a job's progress. `logs` gives the parts of each pause.

### Stored formats

Manifests and packs have version 2, and a save's stepping state format 4. A case with mixed precision or a new key has version 3, and the leader's record of an unfinished upload format 2.
ce61c37 opens none of these.

## From 0.1.0 to ce61c37

Everything that 0.1.0 stored opens, and its jobs go on from their saves. The arithmetic has changed, so
they go on in a new lineage.

### Results of 0.1.0 to repeat

Run these again:

| Runs | What was wrong |
| --- | --- |
| On a `"natural"` grid, or any with cells under a wall unit, if the first few cells matter | The projection left slip at the wall. The flatness of v there could be a hundred times too large |
| Those whose dt fell severalfold and stayed down | The pressure zigzagged across the wall cells |
| On coarse grids, or with `frame_velocity = 0`, if velocity gradients or the dissipation matter | The step could pass 1.5 viscous time units, and biased them by several per cent |
| Those whose `history` has a new `lineage` with a `from_step` over about 100 steps before its `first_step`, and those that "blew up" just after losing a machine | Rows, statistics and fields were of different flows |
| Ensembles made with `seed` and `kind = "job"` or `"file"` | The seed was ignored, so the members are identical |
| Those that started from a file with dimensions in another order than (y, z, x), with `scale_factor` or `_FillValue`, in wall units, or from a CaNS half channel | The file was misread |

Export these again. They need no new run:

| Results | What was wrong |
| --- | --- |
| `skewness/v` and `flatness/v` near a wall | They were 1.4 and 2 times too large in the first cell |
| Dissipation and viscous diffusion near the wall of a strongly stretched grid | Both were too large, by 12% in the first cell of a `"natural"` grid |
| Averages of a case with no `start_time` | They included the transition |
| Error bars from under 15 eddy turnovers | They were far too small |
| Anything exported into a folder that held another job's results | Its snapshots, planes and probes may be the other job's |

### Upgrade steps

For a cluster ([docs/cluster.md](../docs/operations/cluster.md) has the whole procedure):

- `pause` every running job, and check that its `saved_step` equals its `step`. Restart the coordinators, one at a
  time, then the workers, and `resume`. A job that was cut off with unsaved steps needs `resume --new-realisation`.
  Once a new coordinator has led, 0.1.0 cannot open the records.
- After restoring a lone coordinator from a backup, run `millrace cluster accept-loss`. Two of three coordinators
  that start alone after an outage wait for a worker or for the third.
- For fast transfers, open each worker's first port to users' machines, and keep the workers' clocks within eight
  minutes of the coordinators'.
- The manual's Slurm script takes a folder as its second argument. Building needs `liblzf-dev` and `libboost-dev`.

For case files:

- `layout = [a, b]` and `bench --layout` now mean pencils in x and in z, each at least 4 cells across. Remove the key,
  and copy what `plan` shows. A stored job that was pinned keeps its count of workers, in the upright shape with the
  least surface.
- `cfl` now scales the whole rule for the step, and its default is 2.6. Remove it, unless you are measuring the step's
  error; transition needs no lower value. The automatic frame is 0.77 of the bulk velocity. A stored job keeps its own.
- A key that has no effect is refused, such as `seed` with a laminar start. Remove it.
- A start file whose bulk velocity is far from the case's needs `[initial] scale`, and the message gives the value.
- To average from time 0, set `statistics.start_time = 0`.

For scripts:

- The `cfl` column leaves out the part of v that is implicit. Rows may have further columns, so read them by name.
- Each group of `statistics.h5` holds its own coordinates, which a loop over the group must skip. Errors are NaN until
  the average spans 15 turnovers.
- Export each job into a folder of its own. `archive` also moves planes and probes off the cluster, unless given `--keep`.
- Replacing a slow or drained machine no longer raises `attempt`; watch `takeovers`. While a job catches up, its
  `nodes` names a machine once for each rank. The table of `nodes` has a new column, and `bench` has other phases.
- A job on 32 workers or more that asks for nearly the whole cluster leaves one in 25 as spares. Set `min_workers` or
  `layout` to use them all.
- A worker that gets SIGTERM stays up to 80 s, for its job to stop at a save. A second signal ends it at once.
- The nodes of a `run` ignore SIGTERM. If `run` itself was killed, stop them with `cluster down --dir DIR/cluster`.

### Fixed

Besides the faults in the tables above:

- After a failure, shown steps are computed again in the old layout, or held to their rows. If neither is possible the
  job pauses, and says what would cure it.
- A coordinator with an old disk could make the workers delete the newest saves. A leader that is behind any worker now
  does nothing, and says so. A leader on etcd 3.4.23 could give a stale answer after a pause.
- A step that goes wrong is taken again at half the size, so a blow-up no longer ends an adaptive job.
- `plan` uses the solver's own rule for the step, and `plan` and admission count planes and probes. A job that outgrows
  its share of a disk pauses alone.
- Start files with LZF, MATLAB's 1 x N coordinates or CaNS's single precision are read, and one large gzip chunk is read in
  seconds. A file that is no start for the case is refused with the cause.
- `run` saves and writes its results when all its processes get SIGTERM. Export and import work without `flock`.
- A second worker with a name in use, another case under a used `--request-id`, and an `extend` or a `file_name` without
  bounds are refused. `usage` survives a coordinator's crash, and saves survive a clock that is put back.
- Blocks are no longer cut to suit machines' speeds, so identical submissions on a healthy cluster give identical bits.
- Rebuilding many small datasets takes seconds, where it took minutes.
- Two classes of one name crashed unoptimised builds.

### Changed

- Pencils are whole in y, and the wall-normal grid no longer limits the step. Large jobs on small machines, and grids that
  are fine in y, are much faster. Coarse grids take shorter, more accurate steps, and a step costs more on one core. [docs/performance.md](../docs/performance.md) has the figures.
- `transpose4` and `transpose2` make one more transposition, and are kept as references. `[solver] exchange` no longer
  affects `surface`.
- The default save interval follows the cost of a save and the cluster's rate of failure.

### Added

- Open channels, moving and oscillating walls, rotation, a geostrophic wind, a canopy, and up to four scalars with buoyancy
  ([docs/flows.md](../docs/research/flows.md)).
- A verdict on convergence, `until_converged`, spectra at every height, correlations, probability densities, quadrants and
  `compare` ([docs/statistics.md](../docs/research/statistics.md)).
- Exports and uploads straight between client and workers, over TLS; `export --part` and `--aligned`; `check`; `pack` and
  `unpack`; snapshots at an interval; planes with a start, variables, a precision and even times.
- `submit --set`, `--sweep` and `--after`; `amend`; `logs`; `resume --new-realisation`; a [Python package](../docs/research/python.md).
- Spares that take over a slow or draining machine's rank while the others keep their processes and links.
- Rolling upgrades, TLS for heartbeats and orders, a hook for jobs that end, and a package that runs with glibc 2.34.
- A live page that works on any coordinator, with an address and a history for each job.

### Stored formats

The coordinators' store, a job's case, its layout, its rows, and the saved state of the step and of the statistics are at
version 2, and version 1 of each is still read. Packs and a
worker's testimony are new, at version 1.
