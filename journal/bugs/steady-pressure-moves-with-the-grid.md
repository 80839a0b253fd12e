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
export applies it. The 12% fell to 2.1%, where the average has 2.3%. The rest is the step's own error: with a quarter of
the step it is 0.5%, and 1.5% in probes and boxes, which interpolate along x.

**Against a step 16 times shorter,** on 24³ cells, these are the rms errors of a plane's p over its rms.

| Flow | Lagging | Extrapolated |
| --- | --- | --- |
| Turbulence, in either precision | 1.3% | 0.08% |
| Its first step | 1.3% | 0.03% |
| With `rk3` | 0.9% | 0.02% |
| Over a hill, after 2 and 20 steps | 1.3%, 0.3% | 0.7%, 0.04% |
| A map of forces is switched on: that step, the next, and later ones | 27%, 6%, 6% | 11%, **13%**, 0.3% |
| A turbine's wind jumps by a tenth: likewise | 19%, 15%, 10% | 16%, **23%**, 5% and then 0.8% |

So it overshoots for one step after a jump.

**Stored data.** Old records have no p_before, and old saves no weight. Both export as they did, bit for bit. A job that goes on
under this release has the new p from its next step.

**What that broke.** The steps still have 0.5.0's bits, so this release makes that one's lost output again. The new p gave its planes other
checksums, and every try failed. `test_a_fallback_still_serves_when_the_weak_save_is_lost` showed it. A rebuild is now told when its recipe is an
earlier release's, and then records with no weight. The save that it begins from cannot tell: that may be the rebuild's own, or the last of the
earlier release. Any change to what is recorded from the same steps needs the like.

**Still open.** The ground's stress in a plane takes the lagging p, as the diagnostics do, but the export takes away the timely p's mean. So a hill
that is moved along x gets another stress, by 0.3% of its peak just after a start and 0.03% later. The commit "Try the timely p in the ground's stress
along planes" ends that, but p inside the ground then no longer cancels. The error against a step 16 times shorter rose from 1.2% to 2.7%, so it was
taken back. The cure is the timely p in the surface's formula everywhere, the diagnostics included, or both means in each instant.

**Test.** `tests/system/test_pressure_outputs.py`.

**Cost.** An export reads five arrays for four. Each recorded step sums p_before over the block, as it did p. A step that records
nothing costs no more. With one solve, that sum is the last step's sum of p, so probes at every step could keep it.
