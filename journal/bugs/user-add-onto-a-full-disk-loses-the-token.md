# `user add --out` revoked a token and could not store the new one

**Found by.** A model that tested the operator's tools.

**How it showed.** On a full disk the command failed, and the user's old token no longer worked.

**Cause.** The folder was written only after the token had been made.

**Fix.** Its other files are written first. If the token's own file then fails, the command says that the old one is revoked.

**Test.** `test_a_folder_that_cannot_be_written_costs_no_token`.

**Cost.** None.
