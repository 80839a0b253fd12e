# Encrypting steps and saves

**The problem.** Nodes proved their key as they connected, and nothing after that was signed. Whoever could alter a packet could mend its
XXH3, and `TcpMesh.KnownIssue...` showed such a message being delivered. The aim was encryption by default for under 3% of a step.

**Saves and other links take TLS.** Clients' transfers and the leader's orders already used it, with keys derived from `node.key`. So the plain
branches of `Network` and `BlockingLink` were deleted, with the peek at a caller's first byte that chose between the two. In `saving_benchmark`,
which protects 160 MB among eleven keepers, libcrypto is 16% of 0.81 s of processor time. The C library's copying and clearing is 22%, and part of that
is for OpenSSL's memory buffers. With a save every 75 s, both together are 0.4% of a core, so I left it.

**Solvers do not.** A message is sent from its own buffer and lands in its final one, and the worker hands a greeted socket to the solver's process.
A TLS session would add two copies at each end, and cannot be passed to another process. Two 32-byte secrets can. So each message is sealed in place by GCM,
with the count of messages as its nonce. The price is that there is no forward secrecy. The kernel's TLS needs a module that many machines do not load, and was not tried.

| Sealing, ns of processor time, three runs on a loaded Zen 5 | 64 bytes | 4,096 | 500,000 |
| --- | --- | --- | --- |
| OpenSSL 3.0, which has no VAES | 399 to 417 | 2,000 to 2,200 | 198,000 to 214,000 |
| **Intel's IPsec library 1.3** | 50 to 52 | 441 to 454 | 48,000 to 52,000 |

| Four ranks on one machine, by `perf`, one run each | The cipher's share of all samples | OpenSSL's would be about | XXH3's, for all its uses |
| --- | --- | --- | --- |
| 96 x 512 x 90 a rank, mixed | 0.4% | 1.6% | 0.9% |
| The same in double | 0.9% | 3.5% | 1.4% |
| `demo.toml`, 48 x 96 x 40 a rank | 2.0% | 8% | 2.8% |

So OpenSSL would have missed the aim in double, which is worth one more library of 13 MB. Debian builds it only for processors with AES-NI, and a worker
without that says so as it starts. Leaving connections within one machine in the clear would have spared local runs, but then nearly no test would have
used the cipher.

The XXH3 stays, and is encrypted with the contents. GCM's tag covers the ciphertext, so a core that computes a wrong key stream gives wrong contents under a
good tag. A connection can carry 6 TB in a month, which is over what TLS allows for one key, so the key is hashed forward every 64 GiB.

**What broke.** TLS hung up on a wrong key without a word, where the old handshake had named it. The answerer now sends its alert first.
