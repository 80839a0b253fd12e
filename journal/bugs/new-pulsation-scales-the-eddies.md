# A new pulsation scaled the eddies

**Found by.** A model that tested inherited phases.

**How it showed.** A flow rate's amplitude went from 0.1 to 0.9 in its trough, and the field was multiplied by 0.37. The other way it was 2.7,
for a steady child 3, and for a tide of 30 after one of 1 it was 2.8.

**Cause.** Unless both had the same sine, the factor was the ratio of the two flows at that instant. Eddies do not follow a swing.

**Fix.** The factor is that of the steady drives. That alone would multiply a tide whose mean goes from 0.01 to 1 by 100, so the old ratio holds where it is nearer to 1.
The change in a flow rate is added uniformly, as a pressure would add it. It is part of the conversion, or a field from a crest would count as too fast and be scaled down after all.

**Test.** `test_another_pulsation_leaves_the_eddies_as_they_are`.

**Cost.** Eddies do follow a very slow pulsation, and such a branch now has a longer transient.
