# The verdict on a pulsating flow

## The problem

Womersley's flow is exactly periodic. Averaged over 40 periods, with a bulk velocity that swung by seven times its mean, it got a
Re_tau of 1.723 with an error of 13%, where 1.7321 is right. The verdict was "the bulk velocity is falling. It needs about 57735
more time units". Each window holds a part of a period, and that counted as noise and as drift.

## Options

| Option | Outcome |
| --- | --- |
| Windows of whole periods | The last is still a part, and with eight samples in a period, one more or less leaves an eighth of the swing. Not built |
| Take off the laminar response, as for oscillating walls | A slow pulsation of a turbulent flow has a different one. Not built |
| Fit each window's stress and bulk velocity to its mean phase, which is already stored | Chosen |

The fit needs 4 periods and 16 windows, and is made again once the transient is cut. It takes out only the first harmonic.

## Checks

With a step of 0.05, that flow now converges to a Re_tau of 1.73205, with an error of 3e-5.

Twelve seeds of an open channel at Re_b 2200, on 32 x 24 x 32 cells, pulsed by 0.3 with a period of 11, for 43.6 periods:

| Re_tau | Mean | Spread of the seeds | Mean of their errors |
| --- | --- | --- | --- |
| Of the samples as they are | 142.91 | 1.47 | 2.21 |
| With the fit | 143.47 | 1.45 | 1.67 |

The means differ by 0.39%. The laminar response over that last part of a period gives 0.37%.

## Not done

The profiles [now take the same fit](bugs/profiles-of-a-pulsation.md). Spectrograms and densities do not.
