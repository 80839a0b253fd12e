# A repeated export to S3 gave the earlier results

**Found by.** Trying [the binding of a prefix](../one-content-for-a-name.md) from Python, and across each kind of `amend`. No release had it.

**How it showed.** `Job.export` returned the prefix, which had the first export, while the new results lay in a subfolder. And parts that
were run again after `amend --set output.final_field=true` exited 0 with no `final.h5`.

**Cause.** The package built the address itself, and passes on only those remarks that are warnings. Parts take the settings that the first
of them was given, and `final_field` is the one setting that `amend` can change and that decides which files a save gives.

**Fix.** Both commands end by printing their address, which the package reads, and the remark is a warning. `final_field` is part of the binding.

**Tests.** `python_names_the_subfolder...` and `parts_that_are_run_again...` in `test_results_in_s3.py`.
