# A name in S3 has one content

## The problem

Up to 0.5.0, a repeated export replaced the files of an interrupted one. A lock in the bucket, a condition on each request and a
declaration of each export's files kept the earlier writer out. Two tests showed what was left: a killed export's `final.h5` could
land beside a repeat that had none, and on a server without conditions a frozen writer replaced its successor's file.
[Four ways to stop such a request](bugs/frozen-s3-writer-lands-its-last-request.md) had failed. So we stopped trying, and made it harmless:
whoever writes a name writes the same, and nothing that is removed is needed again.

## Who gets the prefix

The first write binds the prefix to one content, and any other goes to a subfolder that is named by its own digest. Writers that
begin together must agree on which is first, without a conditional write. These options were weighed by reasoning, and only the last was built.

| Option | Verdict |
| --- | --- |
| Always use the subfolder | Needs no agreement, but changes the address of every export |
| Write the mark, wait, and read it back | The mark is then itself a name with two contents, and a late one undoes the binding |
| Write a claim, list, and give way if there is another | Safe for whole exports. But both may give way, and of two parts one may have seen only its own claim and the other both, so that an export is split |
| Rounds of proposals and confirmations, each an empty file (`agreement.cpp`) | Built. All callers get the same answer, whoever dies or is late. Alone, it takes three writes, three listings and a read |

A listing is not one moment, so a caller acts only on one that shows nothing new. The same comparison finds a server whose
listings lag, which is refused. The test runs 3,000 seeded schedules, with callers that interrupt each other in the middle of a
listing, die, and have their last request arrive later.

## What decides the content

| Writer | Bound to | Why |
| --- | --- | --- |
| A whole export | The release, the held datasets, the save's checksums, the options, and the text of `summary.json` | A restored job can use a save's id again. A summary tells the job's state and warnings, which change without a save. It binds only once its files are made, so a mistyped option binds nothing |
| Parts | The same, with the count of parts in place of the summary | The job may be amended between two parts, which must not split them. So the mark also keeps the status and settings that the first part was given, and all write those. Only `final_field` binds too: parts that were run again after it was turned on wrote no field, and exited 0 |
| An archive | The job and `--aligned` | Its notes keep it to one flow, so a snapshot's step decides its numbers. A batch's name has a digest of its files' times, since the cluster may have lost records between two tries |

The first plan for archives was a claim on each file's bytes. It was dropped on reading `extend`, which rewrites the case's text
that every file carries: `archive --keep`, `extend` and `archive` would have stored every snapshot twice. So **an archive's file has one set of
numbers, but may have the case's text of either of two moments.** Both are true of it.

The archive's note of its history was one file that each writer replaced, and a late write could put it back and hide a restore. Each note now has
its own name. With no lock, a second archive from another folder is no longer refused. It sends the same files.

## Removals

| What | Why it may be late |
| --- | --- |
| An export's stale files | There are none now, and an export removes nothing |
| An archive's note | A later one is stored, and the latest is never removed |
| A batch of records | A longer batch that contains it is stored. Two of the same span never remove each other. A late write can bring one back, which repeats times as an interruption does |
| A kept shard that read back wrongly | It could not be late, since the next try writes that name again. It now stays, with an empty `.doubted` file beside it that keeps it from being trusted by its size |
| A kept copy's other files | They are named by their checksums, and belong to saves that the job has left behind. A fallback seemed to break that, but it only feeds a rebuild, and the job's own save never goes back |

`pack` writes only to folders, as it always has.

## The cost

A repeat with another save has another address. The Python package at first went on returning the prefix, which had the older results, and hid the
remark. It now reads the command's last line, and the remark is a warning. If a flow that was given up leaves its note late, the
archive refuses the living flow too from then on: a note does not tell whether its writer went on to send anything. An export that 0.5.0 began cannot be finished, only made again. A prefix has three hidden
files of votes, and the mark of an export by parts holds the job's status. Gone are the lock's three requests every 4 s, a listing and two reads for
each file, and the wait of 20 s after a kill.
