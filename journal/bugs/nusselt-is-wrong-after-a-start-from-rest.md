# The Nusselt number was wrong after a start from rest

**Found by.** A model that tested cases whose values change in time.

**How it showed.** A laminar channel gave 6 for 5, if its flow rate had risen from 0.

**Cause.** Whether to weight the mean by the flow was decided by the drive at time 0. A flow that had been stopped was
weighted by its rounding.

**Fix.** The drive within the span decides, and a flow that still coasts counts too. The scales of the verdict come from the
case within the span as well.

**Test.** `test_the_nusselt_number_goes_by_the_flow_within_the_span`.

**Cost.** None.
