# A plane that grew beside another writer lost records

**Found by.** A model that tested growth in place, before any release had it.

**How it showed.**

1. A dataset was added with h5py while the file awaited its turn in an archive. The archive cut the file back to the size that it
   had seen, and nothing could open it. If the file was written anew instead, the addition vanished in silence.
2. A notebook had the file open for writing, without a lock. When it closed, the new records lay beyond the file's end.
3. A program without a lock opened the file for writing during growth, and closed it unchanged. The new records read as zeros,
   and the archive reported success.
4. A variable that had been shortened was lengthened again, with zeros in the gap.

**Cause.** An export opens all of its planes as it begins, and HDF5 shows a second opening the first one's cache. HDF5 also cuts
a file at the end that it knows of, whenever a writer closes. Locks are often off on shared file systems.

**Fix.** The file's size and date must be as they were when it was opened. HDF5 marks the superblock while a writer has the
file open, locks or none (seen in 1.10.8 and 2.2.0), and a marked file is written anew. Before a commit, every old byte that was read
must be unchanged, and one new byte that is not zero must still be there. A short variable is refused.

A writer without a lock that opens the file between that last check and the superblock's change is still not seen. Nor is one on
another machine whose changes the file system has not yet passed on.

**Test.** `test_growing_planes.py`.
