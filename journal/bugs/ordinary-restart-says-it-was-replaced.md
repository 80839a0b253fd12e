# A quick restart of a coordinator advised stopping it

**Found by.** A model that tested [the fix for replaced coordinators](replaced-coordinator-evicts-its-successor.md). No release had it.

**How it showed.** The log said that the others reach another coordinator of its name, and to stop it if it had been replaced. It joined
a moment later.

**Cause.** For up to 0.2 s the others' greetings still name its last process.

**Fix.** The line says that this is so only if it does not join within seconds. It is still logged.

**Test.** None, since only words changed.

**Cost.** None.
