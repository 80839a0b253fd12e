# Changed probes have different names in different folders

**Found by.** A model that tested the fixes to result folders.

**How it showed.** After `archive` and an `amend` of the probes, the new ones are `probes_2.h5` in the archive and
`probes.h5` in an export of the rest. Each file gives its places rightly.

**Cause.** Probes are numbered as they are first met in a folder.

**Fix.** The planes' rule would have left a job with no `probes.h5` if its probes were changed before their first record.
Only `archive` can make two folders differ, so it now tells the leader which sets it has taken, and every export counts
those first.

**Test.** `test_changed_probes_keep_their_number_in_every_folder` in `tests/system/test_repeated_results.py`.

**Cost.** Eight bytes of the job's record for each set.
