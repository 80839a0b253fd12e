# `open_sweep` made a numeric key text

**Found by.** A model that used 0.3.0 as a researcher would.

**How it showed.** A study with a baseline had the coordinate `['default', '0.1', '2', '10']`.

**Cause.** A key that a case lacked had the value "default".

**Fix.** It has the value of the job's resolved settings, or NaN if they have no number under that key. Members with a
NaN are not unstacked, since xarray would drop them.

**Test.** `test_a_key_that_the_baseline_lacks_stays_a_number`.
