# A cluster on snapshots of volumes replaced its original's kept copy

**Found by.** The model that fixed the same for copied folders.

**How it showed.** A job rested in the original, and went on in the copy. After two copies, both generations that the original
showed had gone.

**Cause.** Such a start cannot be told from a plain one, so the copy took the recorded generations for its own.

**Fix.** At each cold start the record notes the last number that was begun. No index up to that is ever removed, nor its files,
nor any records up to its step, which may be joins that no index lists. The copy's first claim makes the original move to a new
place, so neither removes anything of the other's from then on. A writer also lists once more after its index, since a copy that
was taken during that try would remove its files as leftovers. `unpack` turns to the older indexes only when the last two steps
give nothing at all.

**What lost, and what remains.** A new place at each start would copy all output again, and leave a user's noted address with a
stale copy. Keeping them for 24 intervals would rest on a guess about the other's clock and settings. A lease at the target fails
if the original is off during a drill. One gap cannot be closed: until the copy has written its claim, the original cannot know of
it. So for its first moments the copy may show a generation that has been replaced since the snapshot, as any old records do.
Hiding the generations until the first copy would hide them after every plain restart, and for good from a job whose save is lost, which
needs them most. `KeptCopies.KnownIssue` shows the gap, and is expected to fail.

**Test.** `a_cluster_leaves_the_generations_that_it_was_started_with` and
`KeptCopies.ACopyThatCannotKnowItLeavesItsOriginalsGenerations`. The further listing has no test of its own.

**Cost.** Up to two saves and their output for each cold start after which a job goes on, until a user removes those indexes. Each
copy reads them, and lists once more.
