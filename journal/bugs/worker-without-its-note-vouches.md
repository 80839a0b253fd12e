# A worker that had lost its note vouched for a backup

**Found by.** Me, in writing down the rule for witnesses. The simulation confirmed it.

**How it showed.** The only worker that knew of newer records had a damaged `testimony.json`. A restored copy took its
word, and went on from the older records with no administrator's.

**Cause.** A note that cannot be read testifies to nothing, and nothing is consistent with any records. The disk's id alone
made the worker count.

**Fix.** It is treated as a folder that has been emptied: a copy waits for `accept-loss`, and an ordinary start goes on
without its word. Where the records have the worker as of an earlier release, it takes
[a sign that there was a note](last-releases-backup-trusts-a-worker-without-its-note.md).

**Test.** `RollCall.ADiskThatHasLostItsNoteVouchesForNoCopy`, and `AnOrdinaryStartOutlivesTheLossOfEveryNote` beside it.

**Cost.** A copied coordinator's folder and a damaged note together need an `accept-loss`.
