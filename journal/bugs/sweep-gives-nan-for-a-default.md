# A sweep labelled a run at the default `cfl` with NaN

**Found by.** A model that tested the clients and connectors.

**How it showed.** `open_sweep` then made no dimensions of a full study.

**Cause.** The summary's settings are the solver's, which lack a few of the case's keys.

**Fix.** The package has the six such defaults. Adding them to the summary would not have helped results that exist.

**Test.** `labels_a_run_with_the_defaults_that_it_used` in `test_meant_inputs.py`. It runs the case again with the
labels, and compares the bits.
