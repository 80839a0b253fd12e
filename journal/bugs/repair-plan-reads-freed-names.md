# The plan of a repair read names that had been freed

**Found by.** The unit tests, run under the address and undefined-behaviour sanitizers.

**How it showed.** Four tests stopped on a use after free. No wrong plan was seen.

**Cause.** A machine with no rack label is a rack of its own name. The count of holders in each rack kept views of such
names, from a list that had gone. Workers always send a label, so it takes a machine that the leader knows by name alone.
The same run showed an offset from a null pointer, in the view of an array with no heights, which nothing reads.

**Fix.** The count owns its names, and an empty array has no profile.

**Test.** `Rebuilding.RestoresTheMostProtectionAndThenRests` and `WholeLines.UprightBlocksReadAFieldOfLongLinesLittleMoreThanOnce`,
with `SANITIZE=address,undefined`. That run also reports what the HDF5 library leaks after a write to a full disk.

**Cost.** None.
