# A run could not go on without its map's file

**Found by.** A model that tested the flows and their branches.

**Symptom.** `run` refused a folder whose own case held all the values.

**Cause.** It read the maps before its record.

**Fix.** `run` and `amend` take a map from the job's own case if its file is gone, or would now be refused.

**Test.** `test_a_run_goes_on_though_its_maps_file_is_gone_or_refused`.
