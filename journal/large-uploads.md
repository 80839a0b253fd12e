# Uploading the largest fields

## The problem

A study of 0.3.0 found that 100 billion points made 47,872 slabs, whose list of 2.2 MB the API refused. Slabs were pieces of single
planes, so each upright pencil was told of thousands. One machine had to send all 2.4 TB. And in a start from another job, every rank read
the plane means from one worker, which took a median of 9.8 s on 1,000 ranks.

## The options

| Option | Outcome |
| --- | --- |
| Give slabs by a rule, or raise the limit | Not built. The manifest would still be five times a save's |
| Slabs shaped as pencils | Not built. The layout is not known yet, and a file gives short pieces of lines slowly |
| About 8,000 slabs of whole lines, in at most 128 layers | Chosen. The API is as it was. Fields of under 17 billion points keep their slabs' size |
| Plane means in the save's header | Not built. Older saves would still lack them |
| Rank 0 reads them, and the totals' tree hands them round | Chosen |

A file whose chunks span whole planes would be expanded again for each slab of a thick layer. So the reader says how many heights it can
keep, and such a file gets thinner layers, at the price of longer assignments.

Parts share an upload by a key, which begins the upload's name. So a new leader finds it with no new record. The checks of a field's
values need all of it, so one part makes them, before it sends a slab without which no job can be made. That reading is now the limit.

## A trial

In the leader's simulation, with 4,000 workers and no real bytes, 10,240 x 1,536 x 6,400 points made 8,064 slabs and a request of 0.4 MB.
All were taken, and a job on 64 x 60 ranks started from them. The rank that was looked at was told of 256 slabs.
