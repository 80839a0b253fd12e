# Any pulsation sped up a start over new ground

**Found by.** A model that tested the clients and starts. No release had it.

**How it showed.** A smooth channel's field began over a dyke with a bulk velocity of 1.000 under a pulsation of 1e-6, and of 0.655 without one.

**Cause.** [The fix for a tide's way back](ground-stops-a-tides-way-back.md) gave every stored, pulsating start its whole bulk velocity back,
including the flow that lay where the new ground is.

**Fix.** It does so only if the field has flowed over that ground: within a plane, `u` must vary under 2% as much in the ground as beside it.
Any other start is stopped as it is without a pulsation. Over seven kinds of ground, that ratio was:

| Start | Ratio |
| --- | --- |
| Its own ground and cells, with a seed's noise or without, in either precision | Under 0.003 |
| New ground that lies within the parent's, and so has nothing to stop | Under 0.001 |
| Other new ground | 0.2 to 1, and 0.045 for a lone cube of two cells |
| Its own ground, on cells 1.5 or 2 times as fine | 0.06 to 0.85 |

| Option that lost | Why |
| --- | --- |
| Giving back at most the pulsation's swing | A strong pulsation would still speed the start up |
| Having the conversion say whether the ground is the same | A file is converted by the client, so the request and the protocol would change |

[A moved dyke](pulsation-speeds-up-a-start-over-a-moved-dyke.md) needed more.

**Test.** `test_new_ground_stops_a_start_alike_under_a_faint_pulsation`.

**Cost.** A branch onto other cells cannot be told from one over new ground, and again meets phase 0 only roughly: 0.41 for 0.31 over a dyke.
That case of `test_a_tide_over_a_dyke_meets_the_phase` is expected to fail.
