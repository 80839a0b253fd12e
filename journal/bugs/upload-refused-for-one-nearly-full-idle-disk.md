# One nearly full idle disk had a fitting start field refused

**Found by.** A model that tested the later fixes to uploads.

**How it showed.** Of four idle hosts, three had 419 MB free and one 21 MB. A start field of 38 MB was refused, though
it was taken if that disk was wholly full.

**Cause.** It came with the check that weighs each disk. On four workers or fewer each takes a whole copy, and the check
did not allow for one that is passed over.

**Fix.** Such a worker no longer counts, as long as most can hold a copy.

**Test.** `UploadsToFourWorkers.AnIdleDiskThatCannotHoldACopyIsPassedOver`.

**Cost.** The start field then has one copy fewer, as `protection` shows.
