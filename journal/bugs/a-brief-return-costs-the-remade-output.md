# A worker's brief return cost the output that had been made again

**Found by.** A model that read the mended fallback, and tried to break it on real clusters.

**How it showed.** The one worker with a weak save returned during the replay, and died before repair had ended. The job
had already deleted its new, fully protected snapshots or records for that worker's single copies, and could not make
them a third time.

**Cause.** The job went forward as soon as the old save could be read, however weak. Its fallback was by then a save of
the replay, later than the output that was at risk.

**Fix.** The rule of [the deleted snapshot](going-forward-deletes-the-remade-snapshot.md): the replay goes on until the
old save and its output are fully protected. Only if the replay's own save cannot be read is it enough that the old
output can be, and that its records are as safe as the new.

**Test.** `WeakSaves.AWorkerThatReturnsForAMomentCostsNothingThatWasMadeAgain`.

**Cost.** The replay runs for as long as the repair takes, and to its end if the old data cannot be fully protected.
