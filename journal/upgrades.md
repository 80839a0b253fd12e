# Upgrades, TLS and etcd's versions

## TLS for heartbeats and orders

Workers hold `node.key` and no certificate. Certificates would have meant a new file on 4,000 machines
before any of them could be upgraded, so the links use TLS 1.3 with a key derived from `node.key`.

A port tells the two handshakes apart by the first byte. The plain one stays in any case, for solvers
and saves, so a new coordinator serves 0.1.0's workers with no code of their own. New workers never
fall back, which fixes the order of an upgrade: coordinators first.

A new leader used to close each link that had called it before it led. With TLS that doubles the
handshakes at the worst moment. Such a link has carried only searches, which state everything, so it is
now kept. Frames are encrypted 4 kB at a time, because OpenSSL's memory buffers never shrink and one
large assignment would stay in each of 4,000 sessions.

`control_plane_benchmark`, with 4,000 simulated workers, 40 clients and three coordinators on two shared
cores, one run each:

| | Workers joined | `status`, 99% | Leader's death to next row | Leader's peak memory |
| --- | --- | --- | --- | --- |
| No TLS | 2.3 s | 154 ms | 2.7 s | 210 MB |
| TLS, with the system's choice of curve | 15.8 s | 137 ms | 3.8 s, and then the job paused | 353 MB |
| X25519, and links to the followers kept open | 3.3 s | 88 ms | 2.8 s | 349 MB |

We expected a handshake to take 0.3 ms. It took 3.5 ms, because that system's OpenSSL settings put P-384
first; naming the curves gave 0.25 ms. Even so 4,000 of them take a second or two, so workers now open
their links to the followers beforehand, which costs each follower 90 MB. The two were not timed apart.

A trial with 0.1.0's workers under a new leader showed that they cannot read an assignment of upright
pencils. They dropped the link, again and again, and the job stood still with no reason. Workers now
state which assignments they read. One that is behind finishes its attempt and keeps its saves.

## Who leads during an upgrade

A claim raises the store's format, and an older coordinator stops when it sees that. If the first one to
be upgraded took the lead, the other two would stop, and the quorum with them. So a coordinator leaves
the lead to any peer with an older format, unless the head has stood still for 12 s.

## etcd

Before 3.4.42, 3.5.28 and 3.6.9, etcd can answer a linearizable read wrongly after its process was
paused. Only one of our reads must be exact: the one that confirms a term before an answer. We could
have chosen by version, but Debian 12 has 3.4.23, so the cheap path would have been the untested one.
The read is now a transaction with a put in a branch that is never taken, which sends it through the
log. Requests that wait together still share one. A lone coordinator has no rival, and reads as before.

The coordinators' tests pass with Debian's 3.4.23, 3.5.16 and 3.5.30. No build of 3.6 or 3.7 was at
hand. For those, every option that we pass was looked up in the sources of 3.6.0, 3.6.9 and 3.7.1, as
were the gateway's names and the calls that a learner answers. Only the option that skips the peers'
names differs.

## The HTTP server

It subclassed cpp-httplib's protected parts. That library's public server has a backlog of 5 and no
limit on a request's head (`control-plane.md`). Boost.Beast parses and formats over any stream, so the
threads and limits stayed as they were. Its `header_limit` counts only the lines that it has yet to
consume, and let 20 kB of headers through; a test caught that, and the stream now counts the bytes.

## glibc 2.34

Three symbols were too new. `_dl_find_object` is libgcc_s's, which every system has, so it is no longer
bundled. patchelf can clear a symbol's version but leaves the file's list of needed versions, on which
the loader fails. `fit_to_glibc.py` rewrites that list for `hypot` and `arc4random`, and fails on any
other. A whole `run` passed with glibc 2.34's own loader and libraries, where 0.1.0 does not load.
