# Exports into two folders by turns split each other

**Found by.** The model that mended the rule for a job at rest, by trying the same mistake on a running one.

**How it showed.** One user wrote part 1 into two folders and then part 2 into each. Both folders held two saves, and
every part succeeded.

**Cause.** A transfer is known by its user and its count of parts, so the second part 1 began a new one in the first's
place.

**Fix.** A part names its folder. The job remembers the last 32 folders that have only some parts, and refuses a missing
part of another save.

**Test.** `TwoFoldersThatAreFilledByTurnsEachGetOneSaveOrARefusal` in `tests/unit/leader/transfers_test.cpp`.

**Cost.** The earlier of two such exports must be run again.

**Tried and dropped.** A transfer for each folder: parts on their own disks may have different paths, and must still
share one save.
