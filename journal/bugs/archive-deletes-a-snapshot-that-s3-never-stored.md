# A cut answer to the end of an upload passed for success

**Found by.** A model that tested kept copies and packs on the real programs.

**How it showed.** S3 sent 200 and its keep-alive blanks, and then failed. `archive` released the snapshot.

**Cause.** Only an `<Error>` in the body counted as failure.

**Fix.** A request names the element that its answer must have, and is tried again without it.

**Test.** `S3Answers.AnUploadInPartsEndsOnlyWithItsResult`.

**Cost.** None.
