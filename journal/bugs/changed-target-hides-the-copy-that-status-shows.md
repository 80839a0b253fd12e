# A change of target hid the copy that `status` showed

**Found by.** A model that tested kept copies and packs on the real programs.

**How it showed.** A lost save was not fetched from the old target, and could not be copied to the new.

**Cause.** Only the present target counted as in reach, since only its keys were stored.

**Fix.** Any folder is in reach, and a former target in S3 keeps its own keys if it has generations. After `--off`, a job that has
lost its save is told of its copy. `status` lists only the generations of the place that it names.

**Test.** `KeptCopies.AFormerTargetIsReadWithItsOwnKeys` and `WithNoTargetAJobThatHasLostItsSaveIsToldOfItsCopy`.

**Cost.** None.
