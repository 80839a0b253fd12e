# A field of a changing drive was scaled wrongly

**Found by.** A model that tested the changing drives, averages and turbines before their release.

**How it showed.** Just after its gradient had changed, a field that needed a factor near 1 got 0.25, or 30, or was said to run the
other way. One from the crest of a pulsation got 1.2 where 1 is right.

**Cause.** The conversion took the steady flow of the present drive, and left out the pulsation.

**Fix.** `flow_reached_at` integrates the bulk's momentum, with the friction of a steady flow. A pulsation's trough counts as at
least a third of its mean, so that a reversal gives no huge factor. Walls and a wind were at first still taken to be
followed at once, so a field from just after a fourfold change got 0.25 where 1 is right. Now the flow relaxes towards them at the rate
of its friction, and circles a wind in an inertial oscillation. Those rates are the laminar modes', and were not fitted to turbulent runs.

**Test.** `ChangingParents.*`.
