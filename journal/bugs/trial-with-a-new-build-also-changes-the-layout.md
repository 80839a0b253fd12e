# A trial with a new build changed the layout too

**Found by.** The fault campaign's recipe `unsaved`, with seed 1.

**How it showed.** A job had shrunk to three workers and shown 2,200 unsaved steps. All came back with a new build of the
same arithmetic. The trial took four workers, parted from the log, and the job paused. Three would have given every row.

**Cause.** With no worker of the old build, the job went straight to the crew that it wanted.

**Fix.** It tries the shown layout on the new build first, and the wanted one only if that lacks room or is refuted. That
one is last, so the two do not alternate. An order to give steps up takes effect at the first that is refuted.

**Test.** `WeakSavesEitherWay.ANewBuildIsTriedWithTheShownLayoutFirstAndWithTheWantedOneOnlyOnce`.

**Cost.** One more restart after a trial that passes, and one more trial before a job pauses.
