# `status` denied that steps which were given up had probes

**Found by.** A model that tested the core from outside, on real clusters.

**How it showed.** After `--new-realisation` on a lost weak save, the export had the probes of 4,000 of the steps that
the warning said had none.

**Cause.** The saved records are kept on purpose, like the rows of those steps. The warning and one page of the manual
spoke only of steps that had never been saved.

**Fix.** They now say so. Deleting sound records was the subject of an earlier bug.

**Test.** None: only words changed.

**Cost.** None.
