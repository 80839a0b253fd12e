# Spares were chosen by name, and by their host's whole memory

**Found by.** Models that read the queue, and watched a job among slow machines.

**How it showed.** In the leader's simulation, a large job held back workers on a host whose memory another job had, or the
slowest idle ones, while the queue had the others. A reserve was refilled with the very machine that the job had just left.

**Cause.** Only a machine that was named as slow came last. Nothing counted what ran on a spare's host.

**Fix.** `SpareJudge` counts the running jobs' memory, and tells a good spare from a last resort. The quickest are kept, a job
borrows only if the free workers will not do, and the reserve is refilled with good ones first. The reserve's memory is kept from
the queue too, or a borrower on the same host would be stopped and started for ever.

**Test.** Four in `lending_test.cpp`, from `NorDoThoseOnAHostWhoseMemoryAnotherJobHolds` on.

**Left.** A machine that has only run jobs of one rank has no known speed, and counts as typical.

**Later.** On 496 machines a borrower took the reserve to replace its own slow machines, was stopped to refill it, and started again
within 0.1 s. Only a job that must move may now take another's reserve (`ABorrowerDoesNotTakeTheReserveForItsOwnSpeed`). A borrower
is still stopped when many of the large job's machines are named slow at once, even if idle spares could replace them.
