# Three orders of restores and moves left no quorum

**Found by.** A model that tested 0.5.0.

**How it showed.** After an abandoned restore's note had spread, after folders were copied just after `sole-survivor`, and with one newer folder beside two backups, the coordinators waited for ever, and named no way out.

**Cause.** Each disk judged the others by notes and ages that it had gathered at different moments.

**Fix.** [A restore is declared](../declared-restores.md). Either a quorum forms, or the message names the disk with the last change.

**Test.** `Succession.ThreeRecoverFromEveryFateOfTheirDisksInEveryOrderOfStarts`, and `test_two_old_disks_beside_one_that_runs_on_name_the_command_and_refuse_another`.
