# A refused part kept the next export to an old save

**Found by.** A model that tested the clients and connectors.

**How it showed.** A part with a mistyped box exited 2. The job finished, and a new export by parts gave step 200 of
3,000.

**Cause.** A part joined any transfer in which it was not done.

**Fix.** A transfer with no part done or at work is not joined. Checking the options sooner would have mended only this
trigger. A part that was killed still counts as at work for a minute, but the summary [then
says](summary-of-an-earlier-save-says-finished.md) `running`.

**Test.** `a_refused_part_does_not_keep` in `test_meant_inputs.py`.
