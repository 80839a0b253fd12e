# An edited pack crashed every coordinator

**Found by.** A model that tested orders, uploads and the HTTP API from outside.

**How it showed.** A pack whose statistics had no weights was accepted, and its plots then ended each leader with
SIGSEGV.

**Cause.** The decoder of the windows compared no lengths, and `unpack` did not even call it.

**Fix.** The decoder checks the windows against their weights, `unpack` calls it, and the reader of a window's sums
checks its range. A pack's grid, scalars and datasets must agree with its case.

**Test.** `test_a_pack_whose_statistics_lack_their_weights_is_refused` in `tests/system/test_hostile_requests.py`, and
`tests/unit/leader/edited_packs_test.cpp` for a count of zero steps between samples.

**Cost.** None.
