# A final field that was set aside deleted the one before

**Found by.** A model that tested the clients and connectors.

**How it showed.** `earlier/final.h5` was replaced without a word.

**Cause.** It was meant to save room, against the manual's promise.

**Fix.** Later ones go to `earlier/final.2/`, and so on.

**Test.** `a_final_field_that_is_set_aside` in `test_meant_inputs.py`.
