# A fallback was dropped though a silent worker had written its copy again

**Found by.** The leader's seeded schedules on output, once other messages had changed their draws.

**How it showed.** A save with three copies replaced one with four.

**Cause.** The fourth had been found missing, and was written again just before its worker fell silent. The leader took it for absent.

**Fix.** A worker with a bad copy counts as a possible holder while it does not answer.

**Test.** `OutputSchedules`, seed 187 at the time.
