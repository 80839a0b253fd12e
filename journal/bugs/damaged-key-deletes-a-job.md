# A damaged key made a job vanish, and its saves be deleted

**Found by.** A model that tested the coordinators and the operator's procedures from outside.

**How it showed.** One bit turned `record/job/1` into another key. The job was gone, and the workers were told that its
save was rubbish.

**Cause.** Only the values of records had checksums, and spares were looked up only under keys that had been found.
Nothing could show that a key was missing.

**Fix.** Each value ends with a checksum of itself and its key, and the head has a digest of all keys and checksums. A
leader takes as its guide whichever copy fits the digest: its own, a lone coordinator's spares, or another member's. It
writes the damaged entries again. If no copy has an entry and nothing says which it was, the leader does nothing until
`accept-loss`. A digest alone would have made the migration one transaction, but could not say which entry is wrong when
every copy is.

**Test.** `ALoneCoordinatorLosesNothingToAnyOneKeyValueOrFile`, `OneOfThree` and
`AKeyThatIsGoneFromBothCopiesIsMissedUntilALeaderCommits` in `tests/unit/coordinator/damage_test.cpp`;
`test_a_damaged_key_and_a_damaged_row_change_no_job` in `tests/system/test_damaged_records.py`.

**Cost.** Eight bytes an entry. The first leader of this release writes every entry again, once. A lone coordinator now
stores rows and users twice too.
