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

That left two writers unseen: one that opens the file between the last check and the superblock's change, and one on another
machine. No further check of the bytes could close the first gap, so the kernel is asked. It grants a lease for reading only if
nobody has the file open for writing, and inotify counts those that have closed it since the commit began. If there was any other,
the file is written anew at once, and the old one is kept. A lease for writing would have kept others out, but it is refused beside
any reader, and ends after 45 s.

No kernel knows of another machine's writer, which cuts the file back whenever it closes. So a series now grows in place only on a
local file system, and only if it is the user's own.

**Cost.** On NFS, Lustre and the like, each addition copies the series, and needs room for that.

**Test.** `test_growing_planes.py`.
