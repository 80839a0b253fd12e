# `delete` ended a copy that was mending a place, and said nothing

**Found by.** A model that tested the fixes of kept copies and packs.

**How it showed.** The place lacked a snapshot for good. After a change of target, no copy was left at all.

**Cause.** Any generation with the last save counted as the last copy.

**Fix.** It must also be of the target as last named and of the latest case, and have nothing to mend. `delete` waits for what a copy can
put right, and warns of the rest. Waiting whenever a copy is due would never end for a job that has lost output, if copies follow each
other closely. Reading the rule showed another endless wait, of a job whose turn was behind eight hung copies. That now counts as slow.

**Test.** The four `KeptCopies.ADeletion...` tests after `ADeletionWaitsForTheLastCopy`.

**Cost.** `delete` also waits for the check that follows `cluster keep TARGET`.
