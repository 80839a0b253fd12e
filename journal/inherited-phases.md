# A branch inherits its phases

## The problem

A new job begins at time 0, and up to 0.5.0 so did its periodic drives. So a stored field was bent to look like phase 0.
It was moved along x onto the walls' wave, its laminar Stokes layers were exchanged, and under a pulsating gradient it got
back a mean profile that every run recorded once a period. Where there was no record, the swing was estimated from a friction law.

About a dozen entries in `bugs/` mend that, and three known issues were left:

| Case | What was wrong |
| --- | --- |
| A field over a wave was edited | The edit was moved along with the flow |
| A wave and a pulsation together | The wave's layer had the shape of the pulsation's old phase |
| A tide over ground, branched onto other cells | Its bulk velocity was 0.41, where phase 0 has 0.31 |

Even where the means were right, the eddies and wakes were those of another phase.

[start-fields.md](start-fields.md) had weighed a phase for the wall, and dropped it because "probes and phase averages rely" on the
documented formula. That was the wrong guess. Only five places read the phase: the drive, the walls, the reference, the
averages by phase, and the Stokes layer that the statistics take out.

## The design

Each drive has a `phase`, which a branch inherits unless its case gives one. `case/phases.hpp` holds both, apart from each other.

| Where the inherited phase could live | Outcome |
| --- | --- |
| Written into the case's text | Lost. Exports and packs would carry it for nothing. But a user who branches again with the exported case would give a stale phase, and `run` would see a changed key |
| A derived setting, `initial.inherited` | Chosen. `amend` compares only the texts, and a pack carries the settings. Exported files need three attributes |
| Starting the clock at the parent's time | Lost. Every timetable, `start_time` and end would change its meaning |

The leader works it out for a job's save. The client does so for a file, and sends it with its report.

The phase is the one at which the new drive moves as the converted field does. So it gains half a period if the field is turned round or
mirrored, or the amplitude changes sign, and it is reflected if the wave runs the other way. A new amplitude or
wavelength no longer gets a new laminar layer. That shortened a transient of a few periods, and was exact only in laminar flow.

**The grid's place is inherited too.** A moving grid stands at a part of a cell when it is saved. A new one began at 0, so a field among
turbines or maps was interpolated with cubics, and any other was displaced by up to half a cell. Now the new grid begins at that part, and
`first_x_at` is the one formula for where it is. Inheriting the whole distance would save the roll, but x would then grow along a chain of branches,
and a grid at rest would need a rule of its own. A grid at rest, or with other cells, still begins at 0.

**Different pulsations.** At first the parent's reached flow was compared with the child's mean drive, as before. That is
discontinuous: at the crest, an amplitude of 0.501 after one of 0.5 would have divided the field by 1.5. So the child's speed is estimated by the same rule, at the
inherited phase. That still [scaled the eddies by the swing](bugs/new-pulsation-scales-the-eddies.md), so it now only limits the factor.

## What it gives

The largest difference in a velocity between a whole run of 50 steps and a branch of it, at speeds of about 1:

| | `rk3` | The default scheme |
| --- | --- | --- |
| Between flat walls | 4e-16 | 2e-6 |
| Over hills | 3e-7 | 7e-7 |

What is left is a step's memory: two earlier pressures, and the trend at each turbine's disc. A start finds those anew. A file has no
more than one pressure, so a branch from a job does not take them either, and both kinds stay alike. Steep ground shows it most:

| Ten steps after a branch at step 67 | The branch's difference | That of a run with half the step |
| --- | --- | --- |
| A strong tide over a dyke of 2 x 2 cells | 2.2e-3 | 3.2e-3 |
| Cubes under a steady gradient | 2e-6 | 1.3e-4 |
| Cubes under a pulsating flow rate | 7e-6 | 2.7e-4 |

That it is only the step's error shows in how it falls. These are with the default scheme, 0.2 time units after a branch at 0.54:

| dt | 0.02 | 0.01 | 0.005 | 0.0025 |
| --- | --- | --- | --- | --- |
| A wave and a pulsation | 1.8e-5 | 2.1e-6 | 2.6e-7 | 3.2e-8 |
| A turbine | 2.0e-5 | 4.8e-6 | 1.2e-6 | 3.0e-7 |
| A tide over hills | 3.5e-4 | 2.0e-5 | 7.4e-7 | 1.5e-7 |
| A strong tide over a dyke | 3.3e-2 | 2.0e-3 | 9.4e-5 | 2.4e-5 |

Over ground and with the turbine, halving the step changes the whole run by more. Between flat walls it changes it by only a sixth as much.

## A series of several jobs

xarray gives a field that is cut from a series the attributes of the first, and so another job's phases. So a whole field
also has a variable for each drive, with its period, its phase and `first_x` (`files/drive_timing.hpp`).

| Option | Outcome |
| --- | --- |
| A variable without dimensions | Lost. It breaks every script that reads `file[name][:]` for all names |
| A coordinate | Not built. Whether `concat` joins one or keeps the first depends on its options, while a variable goes as u does |
| Refusing every field that was saved again | Not built. The user would have to work out a phase that the file can carry |
| A variable along an axis of its own | Chosen |

The period is there as a check. It differs from the case's if the series began with another drive, or if the whole dataset was multiplied, phase and all.
Such a field is refused until the case gives `phase`, and so is one that was saved again without the variable. The rest of the case is still the first job's.

## What stays

Jobs that 0.5.0 accepted keep their `to_phase_0` and `stokes_layers`, which `analysis/bent_start.cpp` applies.
Over ground, a start without a phase still [keeps its bulk velocity](bugs/ground-stops-a-tides-way-back.md), since an upload that was bent has no mark of that.
`tests/system/stored/bent` has nine such jobs, with what 0.5.0 made of them. A job that still waited for its parent had no
conversion, and inherits.

The tests that the older entries name had phase 0 as their premise. `test_exact_branches.py` replaces them, and compares whole fields with an unbroken run.
