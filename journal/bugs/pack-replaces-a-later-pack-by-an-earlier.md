# `pack` replaced a later pack by an earlier one

**Found by.** A model that tested kept copies and packs on the real programs.

**How it showed.** After a restore, the pack of step 500 gave way to one of step 20.

**Cause.** Only the job's number and date were compared.

**Fix.** The old pack must be of no later step, and its rows must be the job's own. That also protects an earlier pack of another
realisation. One whose rows are damaged cannot be unpacked, and is replaced unless it is later.

**Test.** `test_a_pack_replaces_only_one_that_led_to_it` in `tests/system/test_packs.py`.

**Cost.** A pack that replaces another fetches the rows twice.
