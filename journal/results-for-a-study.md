# Sweeps, aligned fields and Python

## A time limit must not cost the run

Slurm signals every process of a job at once. `run` caught SIGTERM and asked for a save, but its
solvers were already dead. The nodes of a `run` now ignore the signal, and `run` ends them with
another. etcd cannot be made to ignore it, since Go installs its own handler. It does stop, its
coordinator restarts it, and the pause goes through once there is a leader again; the solvers step
meanwhile. No new recovery path was needed.

## Whose folder is it?

`summary.json` names its job, but is written last, and an archive has none. So a hidden mark is
written first. A mark alone would make `rm out/*` useless, since the shell skips hidden files: it
counts only while the folder holds results, or while a command has a shared lock on it.

## Waiting for another job

A client that polls and then submits dies with its terminal, so the leader holds the job. A job that
starts from its predecessor takes that save when it is released, not when it is submitted. When the
predecessor cannot finish, the job fails, rather than staying queued for ever as in Slurm, so that
scripts that wait for it return.

An `amend --set` that only edited the stored text would undo `extend` and `resize`,
which change a job's settings but not its text. It carries those into the text first.

## Aligned fields

| Shift along x | For | Against |
| --- | --- | --- |
| By whole cells | Exact values, no cost | Up to half a cell off, so `x` differs between snapshots or is wrong |
| Cubic | Local | Damps a wave of four cells by 12% at half a cell, and by another amount in each snapshot, so spectra flicker |
| Fourier (chosen) | Exact for all but the two-cell wave | Needs whole lines, which an export's tiles are anyway |

Only the last was built. At 192 x 160 x 160 an aligned export takes 0.9 s against 0.5 s, and writes
twice the bytes. One tile serves all six datasets, so only a plane of v and a line of w are fetched twice.

The vector is stored as (z, y, x). In the order of the other datasets, ParaView's axes would be
(x, z, y), which is left-handed: streamlines would need the components exchanged, and the vorticity
would have the wrong sign. With ParaView 5.11's three XDMF readers, each time of `series.xdmf` gave the
file's values, and the Gradient filter gave a spanwise vorticity of -3.8 at the lower wall and 4.0 at
the upper. `servermanager.Fetch` garbles rectilinear grids in that version, and for a while looked
like a fault of the file.

## Timings

Seconds, on three cores of a machine with a load of about 60, so only the large ratios mean anything.

| | 32 x 48 x 32 | 192 x 160 x 160 |
| --- | --- | --- |
| `submit` from Python | 0.05 | 0.06 |
| `submit` from a file | 0.15 | 0.64 |
| The same as an ensemble of ten, with one check and one upload | 0.35 | 0.84 |
| `amend` | 0.09 | 0.07 |
| `export`; with `--aligned`; that from Python | 0.15; 0.17; 0.16 | 0.51; 0.90; 0.84 |
| A slice of a field in Python | 0.09 | 0.04 |
| `export --no-fields` of a run's folder | 1.9 | 1.9 |

| | 10 | 1,000 |
| --- | --- | --- |
| A sweep of that many jobs (9 and 900) | 0.12 | 9.6 |
| Exporting that many tiny snapshots | 0.4 | 26 |
| Opening them in Python as a list of datasets, and a slice of each | 0.35 | 43 |
| The same as one lazy dataset | 0.07 | 0.49 |

The list was the worst gap: h5netcdf takes 38 ms to open a file, and h5py 0.3 ms. Now only the first
file goes through h5netcdf. A snapshot's export has a fixed cost of eight syncs and a TLS handshake.
Sharing one `.unfinished` folder among them saves a sync and a folder each, which was lost in the noise.
Most of the 1.9 s for a run's folder is probably a restarted leader's wait for its workers.
