# Whoever joined with the leaked key during `cluster rekey` got the new one

**Found by.** The model that wrote `cluster rekey`, as a limit.

**How it showed.** A worker that was left out joined under another's name, and was sent the new key.

**Cause.** Each stage went to whichever workers were listed by then.

**Fix.** The coordinators' ring has a digest of the name, host and disk of each worker that was listed when the command was given. Any other
is called only with the new key. If it lacks that, the change waits and names it, and the next command admits it. Locking it out instead
could have cost the saves that an honest newcomer had taken meanwhile.

**Test.** `test_a_worker_that_is_left_out_cannot_fetch_the_key_under_another_name`, `test_a_worker_that_joins_with_the_new_key_holds_nothing_up`.

**Cost and limit.** A worker that joins with the old key during the change holds it up. A coordinator's `node.key` has 21 bytes for each
worker meanwhile. Whoever is listed before the command gets the new key, so the administrator must still look at `nodes` first.
