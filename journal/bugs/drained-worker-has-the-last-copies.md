# A worker with the last copies was shown as drained

**Found by.** A model that tested saves and rebuilds on real processes.

**How it showed.** Rack b was off, repair moved a save to rack a, and rack a was lost. The first worker of b to return was
`drained` at once, and the job went with it.

**Cause.** A drain looked only at the manifest, while `node remove` also counted former holders.

**Fix.** Both ask `needs_worker`, which counts any files of a dataset that cannot be read. Counting them for a dataset that is
merely weak was not chosen: `protection` never rests on them then, and every crash would send all drained workers back to
`draining`.

**Test.** `FormerHolders.OneIsNotShownAsDrainedWhileTheSaveMayNeedItsFiles`.

**Cost.** A drained worker that is left on shows as `draining` again while data that it has files of is lost.
