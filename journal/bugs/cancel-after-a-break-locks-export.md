# A job that was cancelled between a break and its next save could not be exported

**Found by.** A model that read the rewritten fallback, and tried to break it on real clusters.

**How it showed.** `export` asked for a `resume` that did nothing.

**Cause.** The lost save is shown until a later one commits, and exports waited for that. A cancelled job makes none.

**Fix.** Such a job is exported from the save before its break.

**Test.** `WeakSaves.AJobThatIsCancelledJustAfterABreakCanBeExported`.

**Cost.** None.
