# A wake jumped when a branch dropped its turbine

**Found by.** A model that tested the clients and connectors.

**Symptom.** The branch began with the wake nearly half a box away, and said that nothing was done.

**Cause.** A field was brought to the walls' frame only if both cases had something that stands in place.

**Fix.** The parent alone decides. One that began from a stored field may hold an inherited wake, so it is moved too, by whole cells. To
interpolate every field would smooth plain turbulence for nothing.

**Test.** `test_a_plume_stays_in_its_place_once_its_source_is_gone`, `test_a_field_in_a_plain_channel_keeps_its_origin`.

**Cost.** Such starts' arrays are rolled against the stored ones.
