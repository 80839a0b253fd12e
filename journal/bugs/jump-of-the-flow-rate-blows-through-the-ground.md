# A jump of the flow rate blows through the ground

**Found by.** A model that tested the fixes of the step.

**How it showed.** In a ramp of 1e-4, the flow in a wall reached 66% of the friction velocity. A ramp of 0.01 held. At a start it reached 5.5%, and was over 1% for 12 steps.

**Cause.** `kMostCautionAtJolt` caps how far the step shortens, and the shortfall of the flow rate is added to solid points too. At a start,
`History::seepage` is 0, and follows its measure by only a tenth in a step.

**Fix.** None yet. It is open.

**Test.** `Ground.KnownIssueNoMoreSeepsThroughAtAJumpOfTheFlowRate` and `Ground.KnownIssueNoMoreSeepsThroughInTheFirstSteps`.
