# Clients that talk to the workers, and fields by parts

Every field passed through the leading coordinator: 50 MB/s on separate machines, so 45 minutes for
4.2 billion points. No number of clients could do better.

## The key

Workers have `node.key` and no certificate, and the cluster's authority forgets its own key.

| Option | Verdict |
| --- | --- |
| A certificate for each worker, and a signed token | Every 0.1.0 cluster would need new files on every worker |
| The leader tells workers which tokens are valid | State on 4,000 machines that must survive elections |
| TLS 1.3 with a pre-shared key, which is the HMAC of its own identity under `node.key` | Built. The identity is the right, and nothing is stored or sent ahead |

The first byte tells TLS from the nodes' handshake, so there is no new port. A client may never ask a
worker to protect a shard, for that request names addresses which the worker would then call with the
node key. A coordinator asks instead. Nor does the leader take a client's word that a copy is
damaged: the client has the coordinator read the same box.

## Cutting parts

For 40 x 24 pencils of 96 x 512 x 90 cells, by arithmetic:

| Cut | Cost |
| --- | --- |
| In y | Each client needs all 960 workers, and idle routes take seconds to wake |
| Evenly in z | A cut through a pencil leaves runs of 35 KB in chunks of 16 KB, so nearly half as much again is fetched there |
| By whole rows of pencils | 24 rows in 16 parts differ by a factor of two, and 64 parts are impossible |
| Rows of pencils one after another, cut in y | Built. Parts are equal to a plane, and each needs 40 to 80 workers |

A tile is a few planes of a row, so it is one run on each worker and one in the file. Each reader
keeps the first and last chunk of its recent reads, which spares the 3% that neighbouring tiles share.
`pack`, which has no report to make, moves 1.005 times its data.

## A missing part

HDF5 gives the fill value for a virtual dataset's missing file, without an error. A fill of NaN is not
zeros, but `nanmean` would hide it. External storage does fail, but finds its files from the working
folder, and cannot hold 12,000 runs. A dangling link beside the variables would stop xarray and not
`file["u"]`.

So `u` is itself a link that passes through every part. HDF5 follows only 16 links, but counts afresh
after each nested one, so a binary tree of links passes 1,000 parts (0.35 s in h5py). It was tried with
HDF5 1.10.8 and 1.12.2, h5py, xarray on both its engines, and ParaView 5.11. Two things failed at first.
ParaView's older XDMF reader follows no link to a dataset, so the XDMF file spells out the route. And
the last link opens the index again, which HDF5 1.10.8 refuses if it was first opened without locks.

## Measured

`benchmarks/cli/transfers.py --cells 3840 64 90`, on three cores of a machine with a load near 100.
0.1.0 had `--layout 8 5`. In MB/s, for the whole command:

| | 0.1.0 | First build | Links opened by one cell, 12 reads at once |
| --- | --- | --- | --- |
| Export, on a link of 100 | 66, 67 | 87, 87, 87 | 87, 87, 89 |
| The busiest worker's MB in 0.2 s | 3.5 | 1.1 to 1.3 | 1.2 |
| One part, on a link of 6.25 | | 2.7 | 5.3 |
| Sixteen such | | 35 | 68 |
| Upload, while data moves | 83 | 82 | 92, with 12 slabs under way in place of 6 |

The export keeps its link 98% full. The rest is the report, whose slice across z touches a chunk in
every plane: 6% of this small field, and 0.25% of the large one.

The first build began with 40 whole reads at once, to wake all the routes together. On the slow link
it then stood still for half of its time, which I take to be TCP's timeouts after the queue overflowed.
Opening by one cell and reading through 12 links in place of 18 went in together, so their shares are
not known.

An upload through these namespaces is no faster than in 0.1.0, whose coordinator has no tunnel to pay
for here. The whole `submit` is slower, 68 against 75, and now reads the file twice to check it.

Not measured: a running job's speed, which needs a core for each worker. A step waits for its slowest
worker, so the busiest worker's bytes stand in for it. For that reason six tiles begin at six different
workers. Workers do not pace their clients: on few workers a cap would only stretch the same loss out,
and on many the clients' spreading suffices. An upload or an unpacking is not spread so: its busiest
worker moves 7 to 12 MB in 0.2 s.

## Only what is new

A field's file holds a checksum of what decides its values, and is kept if that matches. Planes and
probes have one file each, which after `archive` is the only copy. Appending to HDF5 in place does not
survive a crash, and a file for each save would give users thousands. So the file is written anew from
the old one and the new records, and `archive` rests four times as long as that took.

## The rate of each command

| With 40 workers, a field of 708 MB and links of 100 MB/s | Whole command, MB/s | While it moves data |
| --- | --- | --- |
| `export` | 87 to 89 | 98 |
| `export` through a coordinator | 62 | 72 |
| `pack` | 96 | 100 |
| `unpack`, which first checks the pack | 88 | 99 |
| `submit` with a field, which first checks the file | 68 | 92 |
| `export --part`, one client on a link of 6.25 MB/s | 5.3 | 6.2 |
| The same, sixteen such clients | 68 | 98 |

These come from `benchmarks/cli/transfers.py --cells 3840 64 90`, with each host a network namespace of one busy AMD EPYC
machine. The workers are one row of the pencils that a job on 960 has, so each gives what it would to sixteen clients of such a
job. The busiest of them sent 1.2 MB in each 0.2 s. Where a byte costs 7 ns, that is about 5% of such a step.

## Rights and parts in 0.4.0

A worker has no list of users. Instead, a coordinator gives the command a short-lived key, called a *right*, which it
derives from `node.key` and a sentence such as `read 12 until 1767225600 era 3`. The worker derives the same key from the
sentence, so it needs no certificate either. A right lasts ten minutes. It allows either reading the data of one job, or
storing one shard of one size, which a coordinator then has the worker check and protect. It never replaces a shard
that has other contents.

A command renews its right every two minutes, so a worker's clock may be up to eight minutes ahead of the leader's.
Revoking a token begins a new *era*. The leader tells the workers at once, and they refuse all earlier rights, which
other users' commands then renew. A worker that the leader has not heard for 12 s honours no right at all, so
`user remove` waits up to that long for one that does not answer, and a transfer waits while there is no leader.

A part that starts later than that is refused with exit status 3, and is told which part to run again first. The same
happens to a part that follows the repeat of a failed one, if the job has saved since. If you run a finished part again
while no other is at work, it begins a new export from the latest save. A part that fails leaves a hidden file such as
`.tried-03-of-64` in its folder, by which its repeat is known.

While a job is at rest, a part that is run again into a folder with files may be meant to mend the last export. If the
job then saves, another part into such a folder is refused in the same way until the first has been run again. A part is also
refused if its folder awaits it beside parts of another save, done or at work, as when one user exports into two folders
by turns. A user may have 16 exports or packs of one job under way, each with another N.
