# A refused submission was accepted on a later try

**Found by.** A model that tested the fixes to orders, uploads, holds and packs from outside.

**How it showed.** A job for more workers than there were got 409. After a worker had joined, the same request with the
same key made a job. The removal of an unknown user gave 404 and then 200, though it changed nothing.

**Cause.** Refusals were remembered only for orders to a job or a worker that exists.

**Fix.** The ledger remembers both kinds. A 503 is not remembered as a refusal, since it asks for another try.

**Test.** `OfARefusedSubmissionMakeNoJob` in `tests/unit/leader/late_tries_test.cpp`, and
`test_a_refused_removal_of_a_user_stays_refused` in `tests/system/test_late_and_split.py`.

**Cost.** A refused submission takes a commit.
