# A job went back without awaiting the machines of its save

**Found by.** The leader's simulation, at seed 1000426.

**How it showed.** Some records of a job had been out of reach for 19 s. Their workers returned as those of the last save
stopped. The job went back to a fallback 2 s later, though the manual awaits such machines for at least 15 s. Nothing was
lost, but a worker's brief restart could cost a replay.

**Cause.** One clock ran for whatever the job lacked. It had started for the records, which are awaited for 30 s or more, and was
then read against the shorter wait for a save.

**Fix.** The wait for a save counts from when that save went out of reach. Starting the one clock again was not chosen: a
worker that came and went could then put off the making of lost output for ever.

**Test.** `WeakSaves.TheMachineOfOneIsAwaitedThoughOutputHasBeenMissedForLonger`, and the seed in
`OutputSchedule.RareOnesKeepThePromises`.

**Cost.** A job that has long lacked output, and then loses its save, waits as long as any other.
