# A pulsation sped up a start over a dyke that had been moved

**Found by.** A model that tested the fixes to starts. No release had it.

**How it showed.** The bulk velocity began at 0.939 under a pulsation of 1e-6, and at 0.830 without one.

**Cause.** [The test for a field's own ground](pulsation-speeds-up-a-start-over-new-ground.md) compared the range of `u` in the ground with
that in the whole plane. The old dyke's wake made the latter large. Nothing limited what was then given back.

**Fix.** There are two parts.

- The uniform flow that is given back is at most the range of the pulsation's swing. So a faint pulsation has a faint effect on any start.
- The ground is compared only with the points next to it, in `u` and `v`. In `u` alone, the ratio was under 0.02 over eight kinds of own ground, and
  0.59 to 1 over other ground. The exception was a thin dyke on the crest of the parent's sinusoid, where `u` is level and `v` is not.

| Option that lost | Why |
| --- | --- |
| That limit alone, with no test of the ground | A smooth channel's field began over a dyke at 0.976 under an amplitude of 0.1, where 0.4.0 has 0.879 |
| Giving back only what the conversion's profile loses | The solvers do not know that profile for a file, so the request and the protocol would change |

**Test.** `test_a_pulsation_gives_back_no_flow_that_a_dyke_stops`.

**Cost.** A uniform flow that is added by hand to a field over its own ground is given back too, within that limit.
