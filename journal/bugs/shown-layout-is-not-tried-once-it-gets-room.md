# The layout of shown steps was not tried once it got room

**Found by.** A model that read the order of trials. The simulation then showed it.

**How it showed.** After an upgrade, the layout of the unsaved steps had no room, and the wanted one gave other rows. Once there was
room the job stayed paused, and advised giving the steps up, though the trial that was likeliest to pass had never been made.

**Cause.** Only the last trial was remembered. That the wanted layout had failed was taken to mean that both had.

**Fix.** The attempt's record keeps the arithmetic with which the steps' own layout was `refuted`. `authors_to_try` lists what is left.

**Test.** `TheShownLayoutIsTriedOnceItGetsRoomAndTheTwoDoNotAlternate`.

**Cost.** If the late trial fails too, the wanted layout is tried a second time. A job that an earlier build left paused after both
has no such record, and tries each once more.
