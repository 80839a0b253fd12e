# The veer was measured from the wind of time 0

**Found by.** A model that tested the changing drives, averages and turbines before their release.

**How it showed.** After a wind had turned by a right angle, an Ekman layer had a veer of 45.6 degrees in place of -44.4.

**Cause.** `veer_of` read the case's member, which holds the first value.

**Fix.** The statistics and the hodograph take the wind's mean over their span.

**Test.** `GiveTheVeerFromTheWindWhileItIsAveraged`.
