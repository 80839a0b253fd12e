# A request id ignored the start field and `--after`

**Found by.** A testing model that read the code, and did not reproduce it. The test did.

**How it showed.** A second submission under one id, with other values in its start file or another `--after`, printed
the first job's id and exited 0.

**Cause.** Only the case's text and the count of workers were compared.

**Fix.** The job remembers its predecessor, and a checksum of the field's values if the user gave the id. A repeat must
agree in what both have, so it still works once the file has gone.

**Test.** `test_a_request_id_has_one_start_and_one_predecessor` in `tests/system/test_uploaded_fields.py`.

**Cost.** `submit --request-id` reads its start field once more.
