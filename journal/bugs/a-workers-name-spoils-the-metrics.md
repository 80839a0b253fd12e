# A worker's name that is not UTF-8 spoiled `/metrics`

**Found by.** A model that tested the operator's tools.

**How it showed.** The answer was not valid UTF-8.

**Cause.** Names went into labels as they were.

**Fix.** Such bytes are replaced, as in the JSON answers.

**Test.** `test_the_metrics_are_utf8_whatever_a_workers_name`.

**Cost.** None.
