# Moving fields through the API

Fields go through the leading coordinator in slabs, so a client needs only a token and one open
port, and nobody holds a whole field.

Timing every command on a small job and a large one (`benchmarks/cli/command_times.py`) showed
nothing that grew faster than its data. The worst two were `submit` with a field and `export`, at 55
and 100 MB/s. The guess was that encryption cost the time. The profile of the client showed copies
and page faults instead, and the client was busy for less than half of the time: a slab passed
through a worker, the coordinator and the client in turn, and each waited for the others.

| 16.4 million points, three alternated runs on a busy machine | `export`, 524 MB | `submit`, 393 MB |
| --- | --- | --- |
| One connection; reads of 8 MB, uploads of 48 MB (before e5bb01f) | 5.2, 4.1, 3.8 s | 6.4, 5.8, 6.7 s |
| Four connections; reads of 2 MB, uploads from 6 MB | 2.0, 3.2, 2.7 s | 2.2, 2.3, 2.2 s |

The two changes were made together, so their shares are not known. An upload's slabs grow with the
grid, to 48 MB, because the cluster keeps an index entry for each.

A field of 138 million points (a file of 4.4 GB, so past 32-bit offsets) was exported in 36 s and
submitted again in 23 s. The client's peak memory was 70 and 100 MB, and the coordinator's 86 MB.

Not built: reading straight from the workers, which would take the coordinator out of the path but
would need each user to reach every worker and be known to it. As it is, one coordinator's network
limits an export: 128 GB (4 billion points) at 100 MB/s takes over 20 minutes.

## Finding the leader

A frozen coordinator accepts connections and never answers, so the first round allows each one
second for its handshake, and later rounds five. That second would be paid by every command while
the first coordinator was down, so the client leaves the last leader's number in the cluster folder.
Giving up took 20 s at first, which is right during an election and tiresome when the cluster is
simply down. A cluster that has never answered now gets 4 s, and one that has, 15 s.
