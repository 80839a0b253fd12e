# A field of a changing drive was scaled wrongly

**Found by.** A model that tested the changing drives, averages and turbines before their release.

**How it showed.** Just after its gradient had changed, a field that needed a factor near 1 got 0.25, or 30, or was said to run the
other way. One from the crest of a pulsation got 1.2 where 1 is right.

**Cause.** The conversion took the steady flow of the present drive, and left out the pulsation.

**Fix.** `flow_reached_at` integrates the bulk's momentum, with the friction of a steady flow. A pulsation's trough counts as at
least a third of its mean, so that a reversal gives no huge factor. A wind is still taken to be followed at once.

**Test.** `ChangingParents.*`.
