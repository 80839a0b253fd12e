# The leader's cost at 10,000 workers

## The problem

With [the sheet and the tree](sheet-and-tree.md), a job on 10,000 simulated workers recovered, but the leader missed most of
its aims. Three things were unexplained: a cold start sent 850 MB, protection did not return after it, and a quarter of the
recoveries took 4 to 6 s longer. And the tree had never had more than 48 real workers.

## Real workers

`test_relays.py` claimed to run on 1,000, but its grid allowed only four pencils along x. Once that was mended, 600 workers
on 15 shared cores and one disk starved their coordinator: its etcd did not answer for 15 s, during the first save. With the
workers kept off one core, and the files in memory, 400 ranks ended with the same bits after 93 steps, though two relays were killed,
two frozen and two cut off. Only the killed ones were blamed. That was c8683e9d, before the changes below.

## What was found

| Symptom | Cause | Cure |
| --- | --- | --- |
| Hundreds of MB for a start or a save | [Workers that shunned their relays](bugs/workers-shun-relays-that-are-slow-to-shake-hands.md) | Move only to a relay that has answered |
| No protection after a cold start | The survey of 10,000 unchecked shards used up a tick's work, so one shard was checked for each survey | An inspection may use its survey, and later ticks pay |
| Recoveries 4 to 6 s late | That is the time after which a worker doubts its leader, so most likely the relays that served each other | Mended before. None of 12 recoveries was late here |
| A slow cold start | Surveys of the save were 57% of the leader's deciding, and each was outdated by the next arrival. The roster was 10% there, and 28% of a first join | Both wait while workers keep arriving |
| A second election in a cold start | [A listening leader seemed cut off](bugs/listening-leader-is-deposed-in-a-cold-start.md) | It counts those who wait for it |

## What each change gained

The changes were not timed one by one. These are their shares of profiles with 5,000 workers, on a loaded machine.

| Work | Before | After | How |
| --- | --- | --- | --- |
| Walking the map of workers | 16% of stepping | In its callers | `NameTable`: a hash, and an array in the order of the names |
| `improve_running_jobs` | 20% | 3% of a total that was 0.58 times as much | It read the whole manifest each second, for what a spare holds of it. And the ranks' speeds are news only once in a period |
| `update_storage` | 13% | 7%, and then 2% | It copied every name twice a second. It now compares a byte for each worker, once a second |
| Rounds while survivors fall idle | 32% of a crash | 21% | They are counted down, and the last asks for a round |
| Free pages in the heap | 127 of 321 MB | Given back every 10 s | Handshakes and trees of JSON had left them |
| An idle link | 23 kB | 5.6 kB less, by its buffers' sizes | The rest is OpenSSL's |

The compact manifests came at the same time, and so did twenty holders for a shard in place of ten.

## Measured

`control_plane.py` on 32 quiet cores, three runs each. The old figures are ddf26eb7's, taken earlier and not in turn with these.
The 1,000 ran beside the 10,000, on cores of their own. `perf` watched the first large run. Orders are timed from the kill.

| | 10,000 before | 10,000 | 1,000 | Aim |
| --- | --- | --- | --- | --- |
| Stepping, per cent of a core | 11.2, 7.6, 9.1 | 6.3, 5.8, 6.6 | 2.3, 2.0, 2.7 | 5 |
| Memory after two saves, MB | 588, 582, 592 | 346, 374, 371 | 63, 63, 60 | 400 |
| Last shard to commit, s | 0.95 to 1.30 | 0.57 to 0.99 | 0.07 to 0.16 | 0.5 |
| A crash: all have orders, s | 6.00, 1.71, 1.75 | 1.29, 1.17, 1.72 | 0.21, 0.19, 0.25 | 2 |
| The leader's work, s | 1.73, 0.89, 0.91 | 0.78, 0.67, 0.80 | 0.12, 0.12, 0.14 | 0.5; twice |
| Sent, MB | 1.18, 0.24, 0.24 | 1.04, 1.04, 1.05 | 0.89 | 2; twice |
| A rack: all have orders, s | 1.68, 2.10, 8.25 | 1.66, 1.79, 1.49 | 0.32, 0.38, 0.41 | 2 |
| The leader's work, s | 1.00, 1.07, 1.87 | 1.04, 0.99, 0.96 | 0.20, 0.16, 0.22 | 0.5; twice |
| A cold start steps, s | 25.4, 28.6 | 22.6, 29.4 | | 20 |
| Sent; peak memory, MB | 852, 752; 2,400 | 91, 125; 765, 613 | | |
| Then protection is whole, s | Over 90 | 3.1, 0 | | |

Those cold starts predate the last two cures of the first table, and one had a second election. With the cures, in three more runs:

| 10,000, with all 32 cores and no crash before | | | |
| --- | --- | --- | --- |
| A cold start steps, s | 19.1 | 15.0 | 16.9 |
| The leader's work, s; sent, MB; peak memory, MB | 16.4; 79; 551 | 12.5; 69; 545 | 14.4; 72; 579 |
| Then protection is whole, s | 2 | 1 | 2 |
| The leader's work for the first join, s (it was 9.0 to 12.3) | 7.9 | 8.1 | 8.6 |

None had a second election. The benchmark itself takes 10 s to start the workers. A new leader answered in 2.5 s, once. A leader
that was held to a tenth of its core, once, was replaced before the crash, which then made one attempt.

## Wrong guesses, and what is left

- I expected the searches of new workers to be the cost of a cold start, and nearly changed the protocol to slow them. The
  profile, which lacked the network's thread, showed the surveys first.
- Halving the gap between rounds made a recovery's rounds dearer, until the survivors were counted down.
- A recovery still costs six times what it does at 1,000. Each worker reports three times (idle, started, stepping), and is
  considered for a letter five times. No lookup stands out, and nearly all miss the cache. Twice would need relays that
  merge reports, and an attempt that is stored as a change. Neither was built.
- The leader's simulation now charges its rounds and the bytes that it stores, besides its messages. `Scale.ASlowLeaderIsOnlySlow` still holds.
- Over 2% of a core does not depend on the workers: etcd, and the coordinators' greetings.
- I let all simulated workers start at once, expecting the [mended queue](bugs/thousands-of-workers-never-join.md) to take them. In three runs they had
  not joined after two minutes. In a fourth, each coordinator sat at its limit of 4,096 unproven callers, beyond which it crowds out the oldest.
  One thread makes the handshakes of 2,600 simulated workers, so each answers far later than a real one. They still start 1,000 a second.
- With half of 5,200 workers missing, the leader took 31 to 43% of a loaded core, and up to 42% of that was five look-ups for each copy in a survey.
  A survey now makes one or none, unless the shard is damaged; the gain was not timed. `why_unreadable` was another 12 to 24%, and is unchanged.
- Later profiles at 5,000 showed nothing cheap. Stepping: calls to etcd and the other coordinators 9%, letters 8%, spares 6%, placing 6%, speeds 5%.
  A save: reading the reports 18%, posts 10%, letters 9%. A crash: rounds 22%, letters 10%, reports 10%.
