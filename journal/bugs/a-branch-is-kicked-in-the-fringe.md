# A branch is kicked in the fringe

**Found by.** The law that a branch goes on as its parent did. Its feature `profile` was then made more viscous, so that the start is near the
inflow. `test_a_branch_goes_on_as_its_parent_while_the_fringe_works_hard` has a case of the first kind.

**Cause.** `find_first_pressure` makes its trials without the blend. So the first step's stages lack the pressure that the fringe had in the parent.

**Size.** This is the largest difference in u between a branch and its parent, under `"mean"`. The law allows 5e-4.

| Case | dt | Difference | At half that dt |
| --- | --- | --- | --- |
| A turbine's wake, 3 time units old, 0.2 after the branch | 0.04 | 5.6e-5 | 1.2e-5 |
| A gradient whose laminar flow is far faster than the start, 0.1 after | 0.01 | 3.7e-4 | 7.8e-5 |
| Rotation, and a laminar profile four times as fast as the bulk, 0.1 after | 0.01 | 2.8e-2 | 1.0e-3 |

It falls at least as the square of the step, as the manual says of any branch. It is large only while the flow that enters the fringe is far from the inflow.
A job that resumes has its own pressure, and is not touched.

**Fix.** The first pressure was the smaller cause. The larger was a pressure that rang in the fringe of every job. [The journal](../inflow.md#the-pressure-rang-in-the-fringe) has both.
