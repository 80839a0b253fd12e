# The parts of one export were of two saves

**Found by.** A model that tested exports and packs from outside.

**How it showed.** A paused job had been exported by parts. Part 1 went into a second folder, the job was resumed, and
part 2 got a later save. Both exited 0.

**Cause.** While a job rested, a part that came again was taken to mend the last export, so it began none.

**Fix.** The requests alone cannot tell the two apart, so a part now says whether its folder has files. Into an empty
one it begins a new export. Otherwise it is noted, and if the job then saves, another part into a folder with files is
refused until the first has been run again.

**Test.** `OneThatBeginsWhileTheJobRestsKeepsItsSaveThoughAnotherCameBefore` in `tests/unit/leader/transfers_test.cpp`.

**Cost.** After one part has been mended, the next export into a folder with files may be told to begin with that part.

**Tried and dropped.** Always beginning anew: after part 2 has been mended, a later loop over the parts would give part
1 the old save and part 2 a new one.
