# A snapshot was given up on words from an earlier restore

**Found by.** A model, by reading. The leader's simulation then showed it in three ways.

**How it showed.** At a restore, three of four workers lacked a snapshot, and the records noted them as its `deleters`. They
got it back, by a repair that a second restore forgot, or with their own folders. When the fourth then lacked it, the
snapshot was given up, and the three sound copies with it.

**Cause.** A stored word was taken back only by a check of that copy under the same records. Nothing asked whether it was still true.

**Fix.** A word counts only while that worker is calling, and has shown this leader an inventory without the dataset. An
inventory with it takes the word back. I first meant to clear the words at each new era. That misses a worker that calls before the
records are refuted, and one whose folder is restored within the era.

**Test.** `ArchivedSinceTwoRestores` in `tests/unit/leader/archived_test.cpp`.

**Cost.** What was archived since a backup is dropped only once all its holders are up together. Until then `export` waits,
or `forget` gives it up.
