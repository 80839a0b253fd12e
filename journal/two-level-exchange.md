# All-to-all in two levels

## The problem

A transpose among P ranks sends P - 1 messages from each, and they shrink as P grows. Below about
20 KB the message costs more than its bytes. A row of 142 also needs more peers than the limit of 100.

## The design

Members stand in a table ceil(sqrt(P)) wide. A message goes along its sender's line to the receiver's
file, and then along the file. When P is not a product, the last line is short; its members hand what
has no relay in their own line to a full line, each to a different one. So primes need nothing more.

Relaying happens on the mesh's thread as bundles arrive. Had it been left to `receive`, a rank that
was computing would have held up its whole file, and overlapping rounds could have deadlocked.

Three levels were not built: at 142 two need 22 messages and three about 14, for half as many bytes
again and another hop.

## Measured

`millrace bench-exchange` among real processes over loopback TCP, confined to 12 cores of a busy
32-core machine, one run each at commit 2c2af84 or just before. Processes share cores, so a round's
time grows with P far more than it would on separate machines; the processor time of one rank is the
better guide.

| Processes | Bytes a message | Direct: ms a round | Two levels | Direct: processor ms a rank | Two levels |
| --- | --- | --- | --- | --- | --- |
| 64 | 64 | 15.0 | 3.8 | 1.95 | 0.46 |
| 64 | 1,024 | 16.0 | 5.2 | 2.26 | 0.59 |
| 64 | 4,096 | 15.7 | 7.3 | 2.31 | 1.03 |
| 256 | 64 | 195 | 46 | 8.6 | 1.7 |
| 256 | 1,024 | 193 | 59 | 8.6 | 2.4 |
| 256 | 4,096 | 223 | 96 | 9.9 | 4.2 |
| 1,024 | 64 | 3,423 | 345 | 39.5 | 4.0 |
| 1,024 | 1,024 | 3,315 | 547 | 38.7 | 6.3 |
| 1,024 | 4,096 | 3,642 | 1,124 | 42.2 | 13.1 |

Messages a rank were 63, 255 and 1,023 against 14, 30 and 62. A second run of two levels at 1,024 gave
378, 621 and 1,309 ms. At 64 processes and 16 KB the two were level (2.8 and 2.9 ms of processor), which
agrees with the 20 KB in the automatic rule.

The direct exchange's time does not depend on the size at all, which is the stall that was feared:
seconds for a transpose of a few kilobytes. It also held over a million sockets.

On 16 real one-core machines, one run, ms a round:

| Bytes a message | 64 | 4,096 | 16,384 | 65,536 | 1,000,000 |
| --- | --- | --- | --- | --- | --- |
| Direct | 3.1 | 4.9 | 3.5 | 14.7 | 110 |
| Two levels | 2.3 | 2.3 | 6.5 | 15.5 | 230 |

The automatic rule changes over at 4.4 KB for a group of 16, which lies between the right columns.

## The choice in 0.4.0

The default, `"auto"`, takes two levels if the messages that this saves outweigh the extra bytes and the extra hop. It
reckons a message at 20 KB, and a hop at seven messages. It also takes two levels for a line of over 49 pencils, if a
rank would otherwise have more than 100 peers. With 28 x 142 pencils, no rank then has more than 42
(`MILLRACE_PEERS_ROWS=28 build/solver_tests --gtest_filter='Peers*' --gtest_output=json`).
