# After a restore, an archive in S3 overwrote the only copy of another realisation

**Found by.** A model that tested the clients and connectors.

**How it showed.** Snapshots of the same name were replaced, and the rest stayed among the new ones. Batches of records
could go the same way.

**Cause.** The note of the job's history lay in the staging folder, which begins empty.

**Fix.** The note is in the bucket, and is written before the output that it covers. It names the attempt that computed
the latest step there, so a restore to a later save is not refused. Any other is. Moving the lost flow aside, as a
folder does, would pass all of it through the client, and was not built.

A prefix of 0.4.0 has no note. Its files are listed as unnoted, and one that is replaced by other bytes is first copied
to `earlier/`. Snapshots of a lost flow under other names cannot be known there, and stay.

A restore could also fall between an archive's reading and its `forget`. That now carries the attempt's date, and the
leader refuses it for another history. It also no longer gives up lost datasets in its range.

**Test.** `overwrites_nothing_of_a_flow_that_was_given_up` in `test_results_in_s3.py`.
`Forgetting.WhatWasReadInAnotherHistoryStays`.

**Cost.** A job that is restored to before its archived steps needs another prefix, even if it goes on with the same
bits.
