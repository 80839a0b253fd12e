# `pack` refused to replace its pack after 100 attempts

**Found by.** A model that tested the fixes. It was in no release.

**How it showed.** It exited 2, with no restore and nothing lost.

**Cause.** An attempt that had left the history counted as a restore.

**Fix.** The record keeps the date and first save of 5,000 attempts.

**What lost, and what remains.** Trusting a forgotten attempt would delete on a guess. So after 5,000 it still asks for another
folder, if the job no longer has all of the pack's output. Any bound on the record leaves such a case, and without one a job that
restarts without end would outgrow it.

**Test.** `a_pack_is_replaced_after_a_hundred_attempts`. `Packs.KnownIssue` is expected to fail, and shows that the record forgets.

**Cost.** About 14 bytes of the attempt's record for each attempt past 100.
