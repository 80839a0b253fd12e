# Each failed copy left a save in the target

**Found by.** A model that read the order of a copy's steps.

**How it showed.** With a fault after the shards, every try left another save's folder. A target that those had filled could never
have taken a copy again.

**Cause.** Files were removed only after a commit.

**Fix.** A try begins by removing what no recorded generation needs, [under a claim](../kept-copies.md#why-no-writer-harms-a-generation).

**Test.** `test_failed_copies_do_not_fill_the_target`.
