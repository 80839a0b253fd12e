# A case file of under a mebibyte was too large

**Found by.** A model that tested orders, uploads and the HTTP API from outside.

**How it showed.** `plan` took a file of 1,040,000 bytes, and `submit` refused it.

**Cause.** The request had the file's limit, though JSON makes the text longer.

**Fix.** A body with a case may have three times as much. Those over 1 MiB share the 16 places of slabs.

**Test.** `test_a_case_file_of_the_largest_size_is_taken` in `tests/system/test_hostile_requests.py`. The test of the
limit in `test_http_api.py` now tries both limits.

**Cost.** None.
