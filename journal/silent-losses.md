# Noticing a silent loss sooner

## The problem

A machine that vanished stopped its job for 11 to 13.6 s, of which 9 went to noticing. At one loss a minute that alone is a fifth of the time.
The aim was 8 s, while a freeze of 5 s must still lose no step.

Silent losses also counted as attempts without progress, though crashes did not. A job that never caught up between them waited 1.3, then 2.6 s and
so on before each attempt, and then paused.

## The options

| Option | Why, or why not |
| --- | --- |
| Break a link after 3 s of silence | A trial stepped again after 4.9 to 6 s, but a freeze of 5 s then loses steps |
| Break it after 5.5 s | An idle link has a keep-alive every 2 s, so the silence may have begun that long before the freeze. The limit would have to be 7.5 s |
| And send keep-alives eight times a second | A rank has up to 140 links, so that is over a thousand packets a second, each through the machine's tunnel. And trouble on any one link would end the attempt |
| Give a worker up after 5.5 s without heartbeats | They come every 1 to 4 s, and a leader that is busy or cut off would lose sound workers |
| **Pulses to one peer, which only reports; the leader wants both signs** | Eight packets a second. Chosen |

Only the first was run. The watcher counts missed pulses on its own timer, which runs slow when it is starved, so its own load never accuses another.
A busy leader takes away only the second sign. For a sound machine to be given up, its solver's network thread must not run for 5.4 s, and its worker not for 3 s.
The margin over a freeze of 5 s is 0.375 s. With no spare the old limits hold, since haste would gain nothing. A job on one worker has no watcher.

## Fetching ahead

From 2.5 s of silence the spare that would be chosen rebuilds the member's shard on its own disk, as a repair would.

| Option | Why, or why not |
| --- | --- |
| Start the next attempt's solver early | Its peers could connect to a solver whose assignment was never stored. That risks wrong numbers |
| Fetch into the ready solver's memory | 20 to 40 bytes a point more, on machines that were chosen for having just enough |
| **A copy on disk that no manifest names** | The reading checks it like any other, and falls back on the fragments. It goes with its save |

A copy that is not complete when the attempt starts is not used. So the gain is nothing for a shard that takes over 3 s to fetch, as one of 25 million points does at 100 MB/s.

My first version let any earlier copy stand in for the shard's owner. If it had been deleted since, and fragments were short, a readable save would have seemed unreadable.
It now only replaces an owner that has no address, and only for 10 s.

## What a second look found

**A short cut lost steps.** TCP doubles its waits, so a connection that is cut for 3.2 to 6.2 s stays silent for over 6 s. That goes for the pulses and the heartbeats alike, so the two signs
were not independent. On real links, cuts of 4, 4.5 and 4.9 s each ended the attempt, as did dropping only a member's incoming packets. 0.5.0 outlasted all of them. The leader's model has no such waits, and a frozen process's kernel needs none.

| Option | Why, or why not |
| --- | --- |
| Cap TCP's wait at 1 s | It needs Linux 6.15, and would resend needlessly on a jammed link |
| Linear waits for thin streams | They end after six tries, and the gap then falls at 4.2 to 7.4 s |
| A worker that has no answer calls the leader anew | Thousands would do so just when the leader is busy |
| Take any accepted connection as a sign of life | The kernel of a frozen worker accepts them too |
| **The watcher calls a quiet peer at each pulse, and a handshake counts as one** | At most 20 calls are open, and only after 2.5 s of silence |

Only the last was run, and it outlasted those four cuts. The job still stands until TCP sends again, as it did in 0.5.0.

**The spare was chosen by another rule than the next attempt's.** The leader's simulation showed each of these:

- A worker without the memory or the disk for the rank counted as a spare, so a freeze of 8 s lost steps for nothing.
- The fetched copy took room that the spare then seemed to lack. It now counts as the spare's part of the last save.
- Of members that vanish together, only those with a watcher elsewhere were counted. So one spare was enough to give up a rack, and it fetched the shard of a rank that another spare then got.

Most of a rack's shards are still not fetched ahead, since nobody reports those members as quiet. And a spare may fetch in vain before all their heartbeats are overdue.

A fetched copy that was damaged, deleted or outdated cost no time to speak of, and the rows equalled a twin's. Freezes of 4.5 and 4.97 s lost no step on a machine with five times as many busy threads as cores.

## What each gained

Pencils of 88 MB and links of 100 MB/s, in the runs of [save-interval.md](save-interval.md#measured). Seconds, over the losses a minute apart that had a save to go back to: 8 in 0.5.0, and 17 since.

| | 0.5.0 | Now |
| --- | --- | --- |
| Noticing | 8.7 to 9.2 | 5.5 to 5.7 |
| Reading the save | 1.0 to 2.8 | 0.3 to 0.5 |
| From the loss to the end of the first step | 10.9 to 13.6 | 7.2 to 8.3 |

Two of the 17 took over 8 s, on a machine with three or four times as many busy threads as cores. With a loss every 20 s, four of 12 did, and the worst took 9.3 s.
A loss before the first save took 10 to 13 s, since the start is computed again.
On 192 separate machines, seven silent losses stopped a job for 7.4 to 9.7 s, and five of them for over 8 s.
So the guarantee, which said 8 s for a while, stays at the 25 s to which the fault campaigns hold it.

[cost-of-a-loss.md](cost-of-a-loss.md) has since changed what is fetched ahead, and when.
