# `--keep-saves` deleted saves in a cluster that still ran 0.4.0

**Found by.** A model that tested the operator's tools.

**How it showed.** The newer command exited 0, and the workers deleted a finished job's only save.

**Cause.** The option travelled in the request's body, which 0.4.0 does not read.

**Fix.** It takes a path that 0.4.0 lacks.

**Test.** `test_a_backup_that_was_off_as_the_loss_was_accepted_makes_a_quorum` uses that path. It was also run once against the released program, which refused it.

**Cost.** To end a wait of 0.4.0, the option must be left out.
