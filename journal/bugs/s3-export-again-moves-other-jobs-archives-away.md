# A repeated export to S3 moved other jobs' archives

**Found by.** A model that tested the fixes of archives and clients.

**How it showed.** All that lay below its prefix went to `earlier/`, in silence.

**Cause.** Every name that it had not staged counted as its interrupted self's. No release had this.

**Fix.** It moves only names that an export writes. No file of a prefix within it has such a name. A refused option still
claims the prefix, but only for the same job.

**Test.** `an_export_that_is_run_again_moves_only_its_own_files` in `test_results_in_s3.py`.

**Cost.** None.
