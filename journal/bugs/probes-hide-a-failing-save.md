# Probes hide a failing save (open)

**Found by.** A third model that tried to break the rewritten fallback on real clusters.

**How it showed.** Holders refused a required save's fragments for want of room. With a probe the job stood still for 540 s,
and `status` gave no cause. Without one it went on after 6 s. Nothing was lost, and 0.2.0 stalls too.

**Cause.** By reading: `take_result` keeps one error for each rank, so the records' success erases the shard's error.

**Fix.** None was tried.

**Test.** None yet.
