# A damaged row was shown and exported

**Found by.** A model that tested the coordinators and the operator's procedures from outside.

**How it showed.** One bit in etcd's database changed `re_tau` of a step that had been shown.

**Cause.** The newest rows lay in etcd with no checksum.

**Fix.** They are sealed as every other entry is; see [the damaged key](damaged-key-deletes-a-job.md). At first a leader
that found its own entries damaged also left to fetch them again, although its term was mending them, and a request
failed in that gap. It now leaves only if five checks in a row fail.

**Test.** `test_a_damaged_key_and_a_damaged_row_change_no_job` in `tests/system/test_damaged_records.py`, and
`OneOfThree` in `tests/unit/coordinator/damage_test.cpp`.

**Cost.** None.
