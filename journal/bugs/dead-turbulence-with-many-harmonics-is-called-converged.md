# Dead turbulence over strongly pulsed ground was called converged

**Found by.** A model that tested the latest fixes to the verdict.

**How it showed.** Over a small hill, with Re_b 400 and a pulsation of 200%, the flow repeated from period to period to 1e-4. Its verdict was
"Converged.", as if it were turbulent.

**Cause.** Harmonics 9 to 13 of `vv` were each 6 to 12% of its mean. The fit stopped at eight, and what it left was taken as proof of eddies.

**Fix.** That proof now faces fits of 4, 8, 12 and more harmonics, as far as the windows allow. Those above eight come from each window's times,
so no save changes. Under 32 windows, fewer than 12 can be fitted, and the limit from the eddies grows as the square of that lack.
The limit from the swing is now a fifth of it, and was a tenth. This is what the best fit left, over the limit, at each window's opening:

| Flows | Whole span | Its last 24 to 28 windows |
| --- | --- | --- |
| Five with dead turbulence | at most 0.8 | at most 0.9 |
| Six turbulent or chaotic, with one forcing | at least 1.9 | at least 0.75; medians of 2.3 to 8 |

The limits were chosen on these runs, so the rule is no proof. Such a flow is told that it may be laminar, and runs on to its `end_time`.

**Tried and dropped.** More harmonics alone left up to twice the limit in 24 windows. Taking a window's edges halfway between samples gained nothing.
Comparing windows of equal phase was not built: among 24, the nearest differ by about half a period of the twelfth harmonic.

**Test.** `test_dead_turbulence_with_many_harmonics_has_not_converged`.

**Cost.** A strongly pulsed turbulent flow with under 32 windows can now and then need a few more.
