# Copies kept outside the cluster

## The problem

A job had one save, inside its cluster. Two racks of five, the coordinators' three disks or the end of a lease each lost the
whole run. `pack` could prevent that, but by hand, and through one client: three hours for 2 TB.

## Who gives the orders

| Option | Verdict |
| --- | --- |
| An order and a report for each owner, in the leader's protocol | The state machine would track 10,000 shards, and still need someone else to list, write the index and delete |
| A client that runs `pack` for ever | One more process to keep alive, and all the bytes pass through it |
| **The leader lists *errands*, and threads of its coordinator do them** | Built |

For a copy, the leader holds the datasets, writes the job's record twice, and does nothing for any shard. The errand asks each
owner over its storage link, and the answer comes at once. Later passes stop at the first sixteen that are still at work, so an
owner is asked about twice. What is missing is found by listing the place. So a new leader needs no memory of the last one's
progress, and a purged file is written again with no special case.

A fetch reuses the uploads of `unpack`. At first it made two requests for each shard, and each placement sorted the whole cluster.
Shards are now placed 256 at a time, and reported in such batches once a second. These are the leader's processor seconds for
10,000 shards on 10,000 workers in 250 racks, from calling its functions directly, three times in turn:

| Placing each alone | Placing in batches | Taking the reports |
| --- | --- | --- |
| 55, 63, 58 | 0.45, 0.47, 0.46 | 0.25, 0.26, 0.25 |

A cached ring would have helped clients' uploads too, but would have left 20,000 requests, each of which waits for any commit.

A worker does four deliveries at once, and begins a fifth only when it is asked again. With passes that stop at sixteen, a cluster
whose workers each had many shards would have done about sixteen at once in all. So the errand now counts each worker's load.

## A hung share

A call into a hard NFS mount cannot be interrupted. Each call has a thread of its own, which owns its arguments and can be left
behind. So no caller needs a rule for hanging. A helper process would do too, but every byte would cross a pipe.

## Why no writer harms a generation

A file's name has its checksum, so two writers of one name write the same bytes. The rest is the order of steps at the top of
`write_generation.cpp`. Conditional writes would have given a lock, but a lock does not stop a frozen leader's deletions. These
are safe because they name only files that were dead when it still led.

A folder named by the cluster's key and the job's number would be shared by a cluster and its restored backup. The backup would
then delete the later copy, which is the very one that is wanted. So the record lists the leaders that have begun a generation,
and any other's later index makes the job move to a new folder.

At first nothing was removed before a commit, so each failed try left a save behind, and a target that those had filled stayed
full. A try now begins by removing them. That could remove the files of a clone that has yet to write its index, so each try first
writes an empty *claim*, and only then lists the folder.

## Coming back

| Option | Verdict |
| --- | --- |
| Solvers read the place as they begin | The leader must store each generation's manifest, and every restart of the rebuild depends on the target |
| Fetch the old save under its own id | That id is dead, and even a deposed leader may have it deleted |
| **Fetch it as an upload, which the rebuild begins at** | Built. It costs the room of one more save |

A dataset that the job still has is mended under its own id, and only its lost shards are read.

Joined records nearly spoilt this. They cannot be computed again, and they replaced their parts up to an hour before the target
had them. Now only records that the target has are joined, and the result is written there before it takes their place.

That first allowed one join for each copy, and none while the target was down.

| Option | Verdict |
| --- | --- |
| More parts in a join | The datasets between two copies are still unbounded |
| A generation for each join | A whole save's traffic for a few records |
| **An errand that writes only the join** | Built. No index lists it until the next generation, and the last still has its parts |
| **A copy after 128 saves with records** | Built. It adds one copy to 128 saves at most |
| **After 256, join without the target** | Built. Such records cannot be computed again, but `unpack` still gives them. The other risk was the leader's memory, which every job depends on |

## Damage

| Option | Verdict |
| --- | --- |
| Never read back | It was first built so. But the generations share their output and rows, so one changed bit spoilt both for ever |
| Each generation reads a share of the old files | It delays the commit and holds the save, and most of all after an outage |
| **Read each file back as it is written, and scrub each place once in 24 intervals** | Built. The scrub holds nothing and writes nothing. It tells the leader, and the next copy mends the file |
| Scrub whenever the target is named | An hourly renewal of keys would read the whole target hourly |

A change of leader abandons a scrub until its next turn.

Once the cluster has gone, nothing can be mended. `unpack` then prefers the generation before, if that does without the damaged
dataset, since one interval's steps make the results whole. Otherwise it leaves that dataset out. A job cannot lack rows, so those
are stored twice.

## Room

Disks are admitted with room for two saves, and a copy that outlasts the next save makes a third. So the leader gives up such a
copy when any running job's worker lacks room for a save, and the next one is not paced.

## S3

One streamed PUT would need no buffer, but cannot sign its body, and stops at 5 GB. Parts of 8 MiB are signed, and each is
retried alone.

The trial of a new target first had 3 s, to fit within an order. SeaweedFS 4.18 holds one of its first writes for 13 s, with
`curl` as with millrace, so a sound server was refused. The trial is now a request of its own.

SeaweedFS's parts meet at fixed sockets in `/tmp`. Three servers in three network namespaces joined each other, so each test's
now has its own `/tmp`.

## What it costs

Two workers on two cores stepped 192 x 128 x 192 cells, and saved 199 MB every 10 s. The machine was heavily loaded, and
SeaweedFS shared those cores. Each figure is of the saves' intervals that held one copy, or none, taken in turn. Shards were not
yet read back, which adds a read and a checksum of each byte.

| Target | Steps a second | The workers' processor time, without the solvers' |
| --- | --- | --- |
| None | 5.4, 7.2, 4.9 | 1.0, 0.8, 0.9 s |
| A folder | 4.9, 6.5, 6.1 | 1.6, 1.5, 1.5 s |
| S3 | 4.0, 4.8, 6.0 | 2.0, 1.9 s, and 2.7 s with two saves |

So a copy takes 3 ns of a core for each byte, or 5 ns with S3. For a shard of 0.5 GB that is under 0.1% of an hour. The rates of
stepping are mostly noise. The worst against the best is a loss of 6.4 s, or 0.2% of an hour.

With reading back, three copies of a finished job's 189 MB to a folder took the workers 0.88 to 0.90 s of processor time, or 4.7 ns a byte. That is 0.07% of an
hour for such a shard. S3, and the rate of stepping, were not measured again.

## Tried once, beside the tests

With a copy each second, the leader of three was frozen six times for 10 s, each time within 80 ms of a copy's beginning. In 1,405
looks at 65 generations, the latest index always had its shards, and the place unpacked after every node was killed.

The packaged program, on twelve workers, copied a job to S3 with one owner dead, and used a place of over 1,100 files, whose
listing takes two pages.

A model that had not built them then tried these, and each gave the bits of the original or of an undisturbed twin:

- Leaders and owners were killed amid copies, every disk was lost, and a leader and a worker were killed amid the fetch.
- An archived and resized job, a branch and a job from an upload moved to a new target, and lost every disk.
- Two live clones extended one job, with one target.
- A job of 64 workers was unpacked on them, and on two.
- A target hung while the worker's disk shrank, until the copy gave way. The job kept its first attempt.

Not tried: Amazon's S3, HTTPS, a valid session token, a networked file system, a shard of over 5 GB, and more than 64 real
workers. Only a folder was made full, and not a bucket.

## What each deletion and overwrite rests on

| What goes | The positive answer |
| --- | --- |
| A try's own claim | Its name has this leader and this number |
| What unfinished tries left | The listing has no index or claim beyond the recorded tries, the leader still leads, and no recorded generation needs the file. One whose index is not read needs all up to its step |
| An earlier generation | A later one was written and read back, and the leader's durable record no longer has this one |
| A generation's place in the record, out of turn | The place said that its index, save or rows are missing, or gave bytes that fail their checksum |
| A shard that was just written | It read back as missing or wrong |
| A shard or a run of rows, overwritten | The new bytes have the checksum that is in its name |
| A half-unpacked job | The leader says that it is the caller's, and still being unpacked |
| An earlier pack | The new one is whole, and is of the same job, no earlier, with the same rows. Or the old one's index or rows fail their checksum |
| The trial's file | Its name is random, and this call wrote it |

### In `tools/slurm.sh`

"Absent" means that `stat` said "no such file". Any other error ends the script.

| What goes | The positive answer |
| --- | --- |
| Another job's mark | `squeue` succeeded, and lists that job as ended, or not at all, or without its first node. Or the mark names another folder, which exists |
| `pack` | `pack.whole` exists. A folder gets that name only with an index and data for each part, all of one save |
| A failed round's folder under `pack.partial` | This allocation made it, and never adopted it. The nodes keep the save |
| `pack.partial`, at a start | It was listed without error, and any finished last pack in it was adopted. Or there is no `saves-on-nodes`, so `pack` has the last save. Or the user has changed `pack`, or this is a copy |
| `saves-on-nodes`, removed | The pack's step is the job's saved step. Or it names another folder, which exists. Or Slurm's list of nodes, and the nodes' own answers, show that no quorum of the old coordinators is here. Or the old `cluster.json` is absent. Or the leader said five times that the save is lost, with every worker up |
| `saves-on-nodes`, overwritten | It is this allocation's own, or the user's changed pack has been unpacked. The new one is synced and renamed |
| The nodes' folders and `pack.partial`, at an end | This allocation has removed `saves-on-nodes`, or has yet to write it, so that they hold only what it unpacked or submitted. After a notice, the nodes wait for a file in this allocation's own cluster folder that says so |
| The nodes' folders, at a start | They have this Slurm job's number, and `saves-on-nodes` is absent or names others |
| The last allocation's saves, after the user has changed `pack` | `pack` was listed without error, its files' names are not those that were noted, and it has been unpacked |
| An old cluster's folder | It has the script's form of name and a `cluster.json`, this job has claimed `FOLDER`, and no note of saves names it |
| `rounds`, `notices`, `.extended` and the files of process ids | The script alone writes them, and they hold nothing of the job |
| A process on a node | Its id was noted there, and its command line still has that folder |
| Anything in `results` | Nothing goes. It is moved to a numbered folder that was absent |

Two of these [had no such answer](bugs/slurm-takes-an-unreadable-folder-for-absent.md) until this list was made.
