# The control plane at 4,000 workers, 10 million rows and 100,000 saves

All figures are from one shared 32-core machine that was fully loaded with other work.

## Polling and starting a job

`control_plane_benchmark` runs 4,000 simulated workers over real links, with a job of 100 billion
points that saves every 10 s, 40 clients asking for its status ten times a second, and five listing
the nodes. One run each:

| | First row | Status, 99% | Leader's processor time |
| --- | --- | --- | --- |
| First version (commit 2f6c9a5) | 21.1 s | 306 ms | 54 s in 49 |
| Concurrent views share one answer | 12.9 s | 138 ms | 29 s in 34 |
| And each assignment is sent once (commit 8aa7faa) | 5.8 s | 168 ms | not noted |

The status names all 4,000 nodes, and nearly all the time went on building and printing JSON. A cache
with a lifetime would have let `step` go backwards between two clients. Instead, requests that wait
together share an answer that is begun after all of them arrived, so its cost is bounded however
many poll. The slow start was a feedback loop: the leader repeats an assignment, with the grid's
faces, until the worker reports it, and encoding the repeats delayed the reports.

cpp-httplib's own server was read and not used: it has a fixed pool of threads, which long polls
would fill, a backlog of 5, and no limit on headers. We keep its parser, and own the connections.

## The log

A key for each commit would leave millions of keys in etcd, and a file for each commit would add two
fsyncs and a round trip. So rows go to etcd, and a tail of 256 keys or 8,192 rows is sealed into a
file. A short last file is rewritten with the next tail, so slow jobs do not leave tiny files.

`row_log_benchmark`, on three members; medians of two runs:

| | 100,000 rows | 10 million rows |
| --- | --- | --- |
| Appending, rows a second | 39,000 and 36,000 | 40,000 and 39,000 |
| Committing one row, ms | 9.4 and 6.4 | 5.2 and 5.9 |
| Reading 10,000 rows anywhere, ms | 1.5 and 1.0 | 1.1 and 0.9 |
| Claiming and loading, ms | 88 and 32 | 59 and 90 |

A small manifest stays in etcd. We committed each size both ways, alternately, three times (median ms):

| Bytes | In etcd | As a file on a majority |
| --- | --- | --- |
| 1,000 | 4.7 to 7.9 | 14.0 to 16.6 |
| 8,000 | 6.8 to 9.5 | 14.0 to 16.7 |
| 32,000 | 7.9 to 15.0 | 9.9 to 17.2 |

An earlier single run at 32,000 bytes had the file ahead, 14.5 to 18.4, so that is about where they meet.

## The soak

`tests/system/test_soak.py` saves a tiny job as often as it can. The first long run ended after 20,000
saves, on a timeout that was too short (see `coordinator-election.md`). It also showed that etcd logs a
warning for every request through its JSON gateway, so it now logs only errors.

The full run, on the code of commit cc6099c, had three coordinators and three workers with their folders
on tmpfs, and took 53 minutes. It counts only the saves that a client saw. Each figure is for the largest
node, without the rows (96 bytes each):

| | At 10,000 saves | At 100,000 | Most at any sample |
| --- | --- | --- | --- |
| Coordinator's memory, MB | 33 | 37 | 37 |
| etcd's memory, MB | 125 | 122 | 139 |
| Worker's or solver's memory, MB | 23 | 24 | 24 |
| Descriptors | 32 | 32 | 33 |
| etcd's database, MB | 16 | 17 | 17 |
| Coordinator's disk, MB | 207 | 209 | 274 |
| Worker's disk, MB | 2 | 2 | 4 |

The pace fell from about 45 saves a second to 22. A second soak, run beside it on a real disk, slowed at
the same time of day and at a different count, so we put that down to the machine's load. It too reached
100,000 saves, in 67 minutes, with at most 40 MB for a coordinator, 143 MB for etcd and 19 MB in its database.
