# `pause` exited 0 while a lost save could not be computed again

**Found by.** A model that tested the fixes for replays from outside.

**How it showed.** A job had gone back to its fallback, and its workers were down. `pause` exited 0 while `status` warned of unsaved
steps. A script would have gone on to replace the build that those steps need.

**Cause.** The command compared `step` with `saved_step`, which never goes back, and so still showed the lost save.

**Fix.** The status has `unsaved_steps`, from the same rule as that warning, and the command asks that.

**Test.** `TheReplayOfAPausedJobOutlastsARestartOfAllWorkersUnlessItIsStopped` has the count. The command was tried with the finder's script.

**Cost.** One more key in the status.
