# A cluster restored from amid a copy deleted its later copies

**Found by.** A model that tested kept copies and packs on the real programs.

**How it showed.** After a restore from a snapshot that was taken while step 20 was being copied, the copy of step 500 was deleted
as a leftover.

**Cause.** The record listed the leaders with unfinished tries, and trusted each up to the latest number that any had begun. The
restored cluster's own tries raised that number.

**Fix.** The record has each such leader's own last number. Anything beyond it is another's, and the job moves to a new place.

**What lost.** Comparing steps, which fails once the restored job has passed them.

**Test.** `test_a_later_index_by_a_known_leader_is_anothers` in `tests/system/test_kept_doubts.py`.

**Cost.** A job whose copy is unfinished at the upgrade from 0.4.0 moves to a new place.
