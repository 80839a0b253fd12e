# Checking fragments against the solver's checksums

## The problem

A fragment's checksums were made by the worker that computed it. They showed that it had not changed since, and nothing
else. One flipped bit in the encoder's result gave a wrong export and a wrong restore, in silence. The same held for a
flip in the owner's buffers after the shard had been checked, which spoils data fragments too, and for a flip in the
decoder. Among 4,000 machines, a few have cores that err again and again.

## Where the solver's checksums go

Only the last was built.

| Way | For | Against |
| --- | --- | --- |
| Encode the chunk's checksum with its payload | 8 bytes in 16 KiB, and no further request | A fragment's chunks grow to 16,392 bytes, so every buffer, frame and direct write has two sizes. Release 0.3.0 could not be served without converting. Old fragments would need a second mechanism |
| Split the 8 bytes: half for the fragment's own checksum, half encoded | No size changes | Both checks fall to 32 bits |
| Put the chunks' checksums in the manifest | No new format of files | 1 GB for a save of 2 TB, in the leader's memory |
| Always decode the whole shard, and compare the manifest's checksum | No new format at all | A rank or a plot that wants a thin slice reads 500 MB |
| **Each fragment ends with a list of all the shard's checksums** | The list is more chunks, so transport, writing and scrubbing are as they were. The manifest's checksum is a chain over just those values, so it checks the list. One surviving holder is enough | k / 2,047 more for each fragment: 0.4% at k = 8 and 0.8% at 16. A tiny fragment grows from 20 to 36 KiB |

The list also made old fragments simple. A reader that finds no list computes one by decoding the whole shard, checks it
against the manifest, and goes on by the same code. If that fails, it leaves out each fragment in turn. A process keeps
such lists, because a coordinator makes a new reader for every request and a solver has six.

Nothing depends on the code's width. Data fragments can be checked one by one against the list, so only the choice of
parity is searched: at most 10 choices for 16 + 5.

## Finding wrong parity before it is needed

`protection` counts on parity that nobody reads until two machines are lost, so a check on reading comes too late.

- **At encoding.** Computing parity twice would pass a core that always errs alike. So each chunk of parity is decoded
  back to the stripe's first chunk, with other coefficients, and that is compared with the solver's checksum. The order
  matters: every check comes after the seal, and the data fragments' checks come after the parity's. Those then cover the
  input too, and replace the check that was made on reading it.
- **In checks and repairs.** I had not planned this, but a repair needs it. A reader reports the wrong fragment, the
  repair asks its holder, and the holder finds it sound. So holders now answer with a digest of their seals, and the
  owner computes what it should be. That also finds wrong parity that an earlier release has stored. A worker that
  lacks the shard [fetches it first](bugs/second-opinion-vouches-for-wrong-parity.md).

The first version did not look at the parity's seal again after decoding it. A test flipped the parity in that call, and
the holder refused it as damaged on its way. That was safe, but blamed the wrong machine.

A slip that a retry mends is a strike against its machine, once for each step of a job. A chunk that the disk failed to
give also fails the first try, but comes as zeros, and so is told apart.

## Packs

`pack` already checked the file that it had written, and now fetches it a second time before it gives up. `unpack`
renames a shard, which changes its checksums, so the old ones must cover the very bytes from which the new are made. Every
reading of a packed shard now checks itself. Through a coordinator, the request carries a checksum of its body, which the
coordinator compares after it has made the shard's.

## Cost

`saving_benchmark`, with one shard of 160 MB among eleven keepers on three cores. Old and new ran in turn, three times
each, on a machine with a load of 70, so differences under 15% mean nothing. Times are in ms.

| | Before | After |
| --- | --- | --- |
| The solver's copy, whose code did not change | 99, 97, 87 | 85, 78, 82 |
| Encoding, sending and syncing | 371, 391, 340 | 340, 382, 387 |
| Restoring from the owner | 201, 183, 216 | 219, 209, 198 |
| Restoring without it | 264, 259, 292 | 255, 308, 263 |
| Restoring after three losses | 276, 284, 271 | 316, 286, 274 |
| A save of 40 kB | 38, 42, 42 | 33, 41, 44 |

Encoding does twice the Reed-Solomon arithmetic, and hashes 2.75 bytes for each of the shard's where it hashed 2.25. It now
works a stripe at a time, in the cache.

## The checks in 0.4.0

| When | The check |
| --- | --- |
| A fragment is made | Each chunk of a data fragment must have the solver's checksum, and each chunk of parity must decode to one that has. A slip is computed again, and its machine gets a strike. After three in a row, the save fails on that machine |
| Fragments are read | Every chunk that is taken or decoded from them is checked. If one fails, the reader tries the other fragments, and reports the machine with the wrong one. If no choice passes, the shard is unreadable |
| A shard is checked or repaired | Its fragments are computed again, and their checksums are compared with the holders'. A worker that lacks the shard reads it from the other copies, if enough can be reached |

Fragments of release 0.3.0 or earlier have no list. Before a process uses any of them, it decodes their whole shard once
and compares that with the manifest's checksum. That gets past one wrong fragment of a shard, if there is one to spare.
