# A resumed upload joined two fields

**Found by.** A testing model that read the code, and did not reproduce it. The test did.

**How it showed.** The start file only linked to the file with the values. That changed between an interrupted `submit`
and its repeat, and the job began with slabs of both fields.

**Cause.** The upload was known by the dates of the named file alone.

**Fix.** The leader gives the checksums of the slabs that it has. The command compares them with the field as it is now,
and begins again if one differs.

**Test.** `test_an_upload_starts_again_if_the_values_have_changed_since` in `tests/system/test_uploaded_fields.py`.

**Cost.** A resumed upload reads once more what it had sent.
