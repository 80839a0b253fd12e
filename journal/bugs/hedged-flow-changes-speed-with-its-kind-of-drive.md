# A flow through a hedge changed its speed with its kind of drive

**Found by.** A model that branched it from a gradient to a flow rate, and back.

**How it showed.** A file with a bulk velocity of 15.1 was multiplied by 1.08 for a flow rate of 10. The 6.3 too much was then taken off evenly, which
left backflow at the walls. With a denser hedge, the way back to the same gradient multiplied the flow by 0.57.

**Cause.** The expected speed overrates a small, dense drag. Between two gradients that cancels, but a flow rate is exact.

**Fix.** A file from under a gradient is scaled down to the flow rate by its own bulk velocity, as a job's field already was. That is now summed over
all of u, since one line at each height may lie in a wake. After a flow rate, the factor is the nearest to 1 between the estimates with the obstacles and without them.

**Test.** `test_a_flow_through_a_hedge_keeps_its_speed_between_a_gradient_and_a_flow_rate`.

**Still estimated.** A field that is slower than expected is not scaled up, since it may be a tide near rest, or a flow that has just begun. And after a flow rate,
a far stronger gradient gets the low estimate. The parent's measured gradient would mend that, but a field file does not record it.
