# Older records brought back tokens that had been removed

**Found by.** A model that tested the operator's tools.

**How it showed.** After `sole-survivor` or a restore, and `accept-loss`, a removed or replaced token worked again, and nothing said so.

**Cause.** Only the lost records knew of the removal.

**Fix.** The store keeps 32 bits of each revoked token's digest. Workers note the last eight with their testimony, and tell each new
leader, which ends those tokens at once, and stores that with its next batch. If a worker that refutes the records has eight that they
lack, there may be more, and every user's token ends.

Ending all tokens at every `accept-loss` would have broken the promise that a backup brings back the users. The whole list would not fit
in the note's one sector, nor in every bulletin.

**Test.** `test_an_accepted_loss_revives_no_token`.

**Cost and limit.** Up to 64 bytes in each bulletin and search. Nobody has noted the tokens that 0.4.0 revoked.
