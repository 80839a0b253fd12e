# A second run changed its layout in silence

**Found by.** A model that tested result folders and the commands that write them, from outside.

**How it showed.** With `min_workers = 2`, a run on 4 workers went on with 2, and had other bits.

**Cause.** The recorded count was kept only if the case had no `min_workers`.

**Fix.** It is kept whenever it meets that least count.

**Test.** `test_a_second_run_keeps_its_workers_whatever_its_least` in `tests/system/test_repeated_results.py`. It fails
on 78634f5.

**Cost.** None.
