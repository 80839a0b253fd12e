# Laws for every pair of features

## The problem

The step was tested with its features combined, against plain code. Starts and statistics were mostly tested one case at a time,
and by their titles they had 85 of the 357 bugs that were found while 0.5.0 was made. Many needed two features at once. No
reference solution exists for most pairs.

## The choice

A first trial drove the command line from Python. It held 75 cases to five laws in 20 minutes, found two of 0.4.0's bugs
unprompted, and none in 0.5.0. That is too slow for CI, and nothing made a new term join it.

`tests/unit/analysis/laws` runs in one process, on 16 x 12 x 12 cells, which is the least that resolves a turbine. Its 18 features give
172 cases, of which 8 are refused. They take 200 s of one core in all. A `static_assert` wants an entry for each term and wall
condition. The refused pairs are listed, so a slip in an entry cannot excuse it.

| Law | Worst miss | Limit | A planted fault that it caught |
| --- | --- | --- | --- |
| Faint features | 1e-9 | 1e-6 | A floor of 0.01 under the sponge's rate |
| Mirrored and moved | 3e-10 | 1e-6 | A turbine's yaw without its sign |
| Layout | 6e-10 | 1e-6 | A wave on the walls that begins anew in each pencil. The step's own check of the divergence spoke first |
| Precision | 6e-6 | 1e-4 | An average of floats that keeps p's mean |
| Passive scalar | 2e-15 | 1e-9 | The real one below |
| Plain means | 2e-15 | 1e-9 | A save without p's weight; averages shifted by 0.99 of the grid's travel |
| Branch | 2e-4 | 5e-4 | Starts bent to phase 0, which missed by 3e-3 to 0.16; a grid that forgets where it was |
| No variance | 0.004 | 0.01 | Averages shifted by 0.7 of the grid's travel |
| Ramp | 5e-5 | 1e-3 | Windows that forget how the walls' velocity changed |
| Traits | | 1e-3 | A turbine that is not tied, or takes no momentum; a canopy that mirrors |

A miss is over the figure's largest value, or over 1. The example of CONTRIBUTING.md was added as it says. Without its entry the tests did not
build, and with it they passed.

A second trial planted five faults, and the laws caught each: a scalar that moves the costly samples, an average of the lagging p, a branch that
forgets the walls' phase, a turbine that is not tied in z, and a yawed one that claims to make no cross flow.

## What they found

- **A passive scalar moved the costly samples,** if its walls had any table. The flow's correlations then changed by 0.3 in a short run.
  Now only a table that may repeat does.
- **A steady flow over a map of drag, on a moving grid, is "Converged", and not called laminar,** with three samples in a turnover. That is open.
- **The old example force broke two laws.** It grew with time, so no branch could continue it, and it had a fixed place in x that its traits
  did not own to. So `tied_in_x`, `tied_in_z` and `takes_momentum` now default to true.

## Wrong guesses

The branch law first compared cells after a roll by the nearest whole number. A child whose grid forgot a part of a cell passed. Only the planted
fault showed that.

## What they do not reach

Turbulence, error bars, free steps, exports, planes and probes, and second moments against the fields. Faint features are compared by fields and means only, since
what counts as a fluctuation depends on whether a drive may change at all. Verdicts are compared only for single features that settle.
