# Adding records to a plane's file

## The problem

Each export wrote a plane's whole file anew, and renamed it. That is safe, but an archive holds the only copy of a series
that may be terabytes long. A model found that `archive` failed with 49 MB free for 0.3 MB of new records, because the file
had 56 MB. From then on nothing left the workers' disks. The time grew with the square of the run's length too.

HDF5 can lengthen a dataset, but it changes its indexes in place and in no safe order. A crash there can lose the file.

## The options

Only the last was built.

| Option | Outcome |
| --- | --- |
| A new file for each addition, and a virtual dataset over them | `x_1.h5` could no longer be copied by itself, and a reader would need [a descriptor for each](missing-parts.md) |
| Room reserved in a sparse file | A contiguous dataset cannot change its length, and not every copy keeps a file sparse |
| HDF5's mode for a single writer and many readers | It survives a kill but not a power cut, and leaves a flag that stops readers until `h5clear` is run |
| Copy the file's head, and put it back after a crash | Indexes also lie among the chunks, and the file is unreadable for the whole of the addition |
| A driver of our own under the library, which holds back every change to old bytes | Chosen |

## The choice

New bytes go past the file's old end, where no reader looks. Once they are synced, the changes to old bytes are written to
a hidden note, then made, and then the note is removed. The next export finishes any note that it finds.

A user may never export again after a crash, so the file should be readable without the note too. The changes are ordered
for that: the superblock, then the indexes from the back, then the datasets' headers. That needs an index that only gains
entries. HDF5's B-tree moves at least one entry when a node splits, whatever its ratios, and a reader would get a fill value
for it. The extensible array of 1.10 moves none, so these files need 1.10. Attributes are overwritten, never added, which
leaves the root's header in one piece. A file that needs a new attribute is written anew.

A rename cannot be harmed by a writer that was frozen and lost the folder's lock, but a write in place can. So a note that
is left over allows growth only where a file lock shows that its writer is dead: on the same machine, with locks. Otherwise
the file is written anew, and the frozen writer keeps a file that has no name.

The library's cache of chunks is off, since it writes as a dataset closes, where a full disk's error is lost.

Files under 16 MB are still written anew. That is quick, and keeps their bytes independent of earlier exports, which many
tests compare.

## Measured

One plane of 128 x 128 points and 800 records, 420 MB, gained ten records three times. 0.3.0 and this build took turns, on
one core of a busy machine. The times are those of the whole `archive --keep`.

| Milliseconds | 0.3.0 | Now |
| --- | --- | --- |
| The first archive | 2,825 | 2,664 |
| Ten more records | 1,097, 1,151, 1,533 | 380, 382, 421 |
| The same, to a file that 0.3.0 wrote | | 1,256, then 363, 349 |
| h5py reads all of u, from the page cache | 20, 17, 24 | 62, 60, 60 |
| One point's series | 7.5, 7.5, 8.3 | 18, 19, 25 |
| One record | 2.1, 0.8, 0.6 | 1.0, 0.7, 0.6 |

So reading from memory is two to three times slower, as each chunk of 64 kB passes through the reader's cache. Other shapes
were then tried with h5py and HDF5 1.10.8, on 800 records of 128 x 128 doubles. These are the least and greatest of three times
on a busy core, from the page cache:

| Chunk, in milliseconds | All | A point's series | One record |
| --- | --- | --- | --- |
| None | 100 to 106 | 9.5 to 9.7 | 0.4 to 0.9 |
| 1 x 64 x 128, as built | 134 to 177 | 18 | 0.2 to 0.6 |
| The same, with the reader's cache off | 127 to 167 | 3.8 to 4.5 | 0.3 to 0.8 |
| 1 x 16 x 128 | 178 to 220 | 8.6 to 11.5 | 0.2 to 0.5 |
| 2 x 128 x 128 | 118 to 123 | 14 to 22 | 0.3 to 0.6 |
| 8 x 32 x 32 | 139 to 180 | 3.1 to 3.5 | 0.5 to 0.9 |
| 9 x 128 x 128 | 77 to 110 | 2.4 to 2.6 | 0.2 to 0.6 |

The last wins it all back, but only because it is larger than that library's cache of 1 MB, and so bypasses it. A reader with a
larger cache would fetch the whole file for one point. Chunks that span records made one record of 512 x 512 three times
slower than as built. So the shape stays, and the manual says how to turn the cache off.

`test_growing_planes.py` kills an archive at each of its writes, and tears some of the last. A power cut was imitated
by copying the image of a loop device with ext4, during growth and just after an archive had ended. No record was lost.

## Other programs

Growth first assumed that nobody else writes to the file. [That lost data in four ways](bugs/growth-beside-another-writer.md).

## Left

The probes' files now grow in the same way. A file of 0.3.0 is copied once more, as its first records
are added.

## Rules that left the manual

These files are written anew instead of growing, which takes room for a second copy:

- A smaller HDF5 file, and a film's `.xdmf`, which has about 1 kB for each record.
- One that 0.3.0 or an earlier release wrote, that you have added to, or whose job has gone another way. That happens once.
- One that a program has open for writing or holds a lock on, or that has a hard link.
- One whose export was killed on another machine, or on a file system without locks.

If another program writes to one of these files during an export, the export stops with status 1 and loses no record. Run it again.
