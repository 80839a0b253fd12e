# A seventeenth upload was refused as unplaceable

**Found by.** A model that tested orders, uploads and the HTTP API from outside.

**How it showed.** Of 24 submissions side by side, eight exited 3 on an idle cluster.

**Cause.** The limit on unfinished uploads was answered like a job that can never fit.

**Fix.** It gets 429, and `submit` waits for its turn.

**Test.** `test_a_submission_waits_for_its_turn_to_upload` in `tests/system/test_hostile_requests.py`.

**Cost.** None.
