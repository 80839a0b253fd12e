# A steady pressure lay too far downstream

**How it showed.** Past a turbine, an aligned plane's p was 2.2% of its peak from the same run's average. On a coarser grid every
output was 12% from a run whose grid stood still.

**Cause.** The solver's p stands for the middle of the last step. Outputs placed it where the grid was at the step's end.

**Options.** A channel at Re_tau 180 on 64³ cells, with the default step, recorded p at every step. The truth is the centred cubic
through four steps. These are the rms errors over the rms of p, at the wall and at the centre.

| p in the outputs | Error | Its rms over the truth's |
| --- | --- | --- |
| As stored, which was the bug | 3.8%, 5.7% | 0.998, 0.999 |
| Placed where the grid was at its own time | 19%, 20% | 0.998, 0.999 |
| Extrapolated to the velocity's time | 0.4%, 1.0% | 1.002, 1.004 |

The first guess was to place it, since that is exact for a steady flow. But eddies travel with the grid, so it takes p away from its
own eddies, by five times the old error. Extrapolation raises the shortest waves: at three quarters of the highest wavenumber, the
spectrum gains 2% at the wall and 25% at the centre. So the statistics' own moments and spectra of p stay as they were.

**Fix.** Planes, boxes and probes record p + weight (p - p_before), as the local averages did. A save stores that weight, and its
export applies it. The 12% fell to 2.1%, where the average has 2.3%.

**Stored data.** Old records have no p_before, and old saves no weight. Both export as they did, bit for bit. A job that goes on
under this release has the new p from its next step.

**Test.** `tests/system/test_pressure_outputs.py`.

**Cost.** An export reads five arrays for four. Each recorded step sums p_before over the block, as it did p.
