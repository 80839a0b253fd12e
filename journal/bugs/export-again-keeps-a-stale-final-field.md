# An old final field stayed among newer results

**Found by.** A model that tested result folders and the commands that write them, from outside.

**How it showed.** After `amend` had turned `final_field` off, the summary was of step 60 and `final.h5` of step 20.

**Cause.** Only `run` set the old field aside. `--no-fields` had the same fault, and nothing moved a field's parts.

**Fix.** The export itself moves a final field that is not of its step into `earlier`, with its parts, and writes the
series again. It also removes a `breaks.csv` that the job no longer has.

**Test.** `test_an_older_final_field_does_not_stay_among_newer_results` in `tests/system/test_repeated_results.py`. It
fails on 78634f5.

**Cost.** A script that exports with `--no-fields` over an older field finds that field in `earlier`.
