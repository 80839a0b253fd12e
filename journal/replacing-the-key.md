# Replacing node.key while jobs run

## The problem

A leaked `node.key` could be replaced only with every node stopped, and by editing each worker's `disk-id`. Its checksum also seals each worker's testimony,
clients' rights derive from it, and it encrypts the keys to S3. A test was marked as expected to fail.

## The options

Only the last of each pair or three was built.

| Question | Option | Outcome |
| --- | --- | --- |
| How do nodes change over? | All at a set time | A node that misses the word, or whose clock is wrong, is cut off |
| | A caller tries the new key, and then the old | Every kind of connection would need a second try, and a stranger's refusal could make it use the leaked key |
| | **Accept both, call with the new, drop the old**, each once all have stored the one before | Nodes one stage apart always connect, so no crash needs a case of its own |
| Where is it stored? | In etcd and the data folders | A wiped disk or a restored backup would go back to a key that no longer works |
| | **In `node.key` itself** | Copying that file is still all that a new machine needs. The cluster folder must be writable |
| How does it travel? | In the leader's orders | They pass through relays, and the leader would hold secrets |
| | **The leading coordinator calls each storage port** | TLS there has forward secrecy, so the leaked key does not read the new one from recorded traffic |

## Details

A caller names its key by a generation. Key 0 has no such suffix in TLS, so that nodes of 0.3.0 still get far enough to be told why they are refused.

A fourth stage, which only coordinators take, says that every node has dropped the old key. Without it, a new leader could not tell whether the last round had ended.
Two leaders may each draw a new key. No worker hears of one until all coordinators have it, and they take the greater.

The file keeps the first key's checksum as the cluster's name, so disks and testimony need no change. It also keeps what each old key gave for encrypting
the keys to S3, since the records of every job that has a kept copy hold those.

A link outlives its handshake, so each ends at its next frame once its key is dropped. A leader would then lose all its links at once. So callers
end theirs a stage earlier, as they are told, at 300 workers a second. That figure is a guess: the largest trial had 75 workers.

A coordinator that was left out could come to lead, and reach no worker. At first it fetched the ring from a peer. Now it
[gets none, and does not lead](bugs/rekey-gives-the-new-key-to-a-node-that-is-left-out.md).

## Tried once, beside the tests

A second model ran these on real processes on one host. Each running job ended with the bits of an undisturbed twin.

| During the replacement | Outcome |
| --- | --- |
| The leader, a follower or one of the job's workers is killed at each stage, and started again | The command succeeds. Only a lost worker ends the attempt. After a crash of every node, all keep their disks |
| The command is interrupted at each stage, and two are run at once | Both succeed. From stage 2 on they replace the key once more |
| The leader's or a worker's `node.key` is on a read-only mount | The command names it after a minute. The job saves and pauses meanwhile |
| An export or an upload is frozen throughout | It ends with the right data |
| Copies are kept in a folder or in S3 | They go on, and the job outlives all its workers' disks |
| 26 workers share one folder, and relay for each other | Three replacements take 5 to 10 s each, and the attempt goes on |

## Left

Solvers' connections [were mended later](bugs/solvers-keep-links-of-the-old-key.md). Whoever has joined as a worker
[before the command](bugs/leaked-key-joins-during-rekey.md) gets the new key too.
