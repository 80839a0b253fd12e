# Leads about kept copies

| Lead | Outcome |
| --- | --- |
| `unpack` of a place that gets a copy every few seconds said "no whole generation" | True by reading; not reproduced. Five generations that were replaced while being read counted as damaged. They no longer do, and the last rows, which go with their generation, are read only once. After twenty it says to pause the job |
| One paced scrubber could take over a day | True: each large dataset took two minutes. The pace now fits all datasets into half a round. `KeptCopies.ReadingAllDatasetsBackIsPacedToFitInARound` |
| After a change of target, the old place is read with the new keys | It was not read at all. [It now is](../bugs/changed-target-hides-the-copy-that-status-shows.md), with its own |
| 403, `InvalidObjectState`, EACCES or ESTALE on one file | True. [Each now makes that file unreadable](../bugs/s3-object-that-cannot-be-read-stops-unpack.md) |
| Output that was lost before it was copied has a sound place called damaged | True in the leader's model. A copy now reports what has no files there. `KeptCopies.OutputThatWasLostBeforeItWasCopiedIsNotSoughtThere` |
| After a restore, a place with only later generations is just called damaged | The warning now says that `unpack` finds those |
| With few workers up, a fetch waits ten minutes | Meant, so that they are not filled with what the others will bring back. The manual had left it out |

## Not fixed

A cluster that runs on snapshots of whole volumes cannot tell that it is a copy. If its original lives on and the job rests there,
the copy replaces the generations that both know, until the original next looks at its place. That is within 24 intervals, or
when it next starts. It then stops showing them, and moves to a new place. Keeping every generation that was inherited over a cold start
would close this, at the price of one more save of each job for every restart, for ever.
