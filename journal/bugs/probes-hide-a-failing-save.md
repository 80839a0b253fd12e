# Probes hid a failing save

**Found by.** A third model that tried to break the rewritten fallback on real clusters.

**How it showed.** Holders refused a required save's fragments for want of room. With a probe the job stood still for 540 s,
and `status` gave no cause. Without one it went on after 6 s. Nothing was lost, and 0.2.0 stalls too.

**Cause.** `take_result` kept one error for each rank, so the records' success erased the shard's error.

**Fix.** A rank has an error for each of the two, which only its own success erases. The job now goes on after 6 s.

**Test.** `WeakSaves.RecordsThatAreSafeDoNotHideThatTheirShardIsRefused`.

**Cost.** None.
