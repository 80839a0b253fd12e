# A `parent_step` that was gone gave the latest save

**Found by.** A model that tested the clients and connectors.

**How it showed.** The API answered 200. It also took an unknown `format` of rows, and `export` a time of NaN.
A box of `datasets/read` could have fractions, or a third number that was ignored.

**Cause.** Only the command line looked at which save it had been given.

**Fix.** These are refused. A sweep that is submitted again passes `or_latest`, and warns as before.

**Test.** `requests_that_cannot_be_met` in `test_meant_inputs.py`.
