# A prompt `delete` skipped the last kept copy

**Found by.** A model that tested the operator's tools.

**How it showed.** After `watch && delete`, the place had only an early step, and nothing said so.

**Cause.** A deletion ended any copy that was due or under way.

**Fix.** It waits for that copy. If the copy has failed, counts as slow, or cannot be made, the job is deleted, and the answer
says what its place has.

**Test.** `KeptCopies.ADeletionWaitsForTheLastCopy`.

**Cost.** `delete` can wait for as long as a copy takes, up to half an interval for each that is ahead.
