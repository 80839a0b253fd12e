# Thousands of forces hung before their refusal

**Found by.** A model that tested maps and other input files.

**Symptom.** `plan` gave no answer for 5,000 tables.

**Cause.** Each file was read, and the text parsed twice for each, before the limit was looked at.

**Fix.** The limit comes first.

**Test.** `test_thousands_of_forces_are_refused_before_their_files_are_read`.
