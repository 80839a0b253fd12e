# A job's name sent controls to other users' terminals

**Found by.** A model that tested orders, uploads and the HTTP API from outside.

**How it showed.** `queue` printed U+009B from another user's job name.

**Cause.** The case's reader knew only the controls of ASCII, and the commands printed names as they were.

**Fix.** The commands print a question mark for any control in tables, remarks and errors, and escape them in JSON. That
also covers jobs that are already stored, and packs. Refusing such names would have made those jobs' cases unreadable.

**Test.** `test_a_name_sends_no_controls_to_a_terminal` in `tests/system/test_hostile_requests.py`.

**Cost.** `--json` escapes all characters beyond ASCII.
