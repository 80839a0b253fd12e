# A job's own retries kept it from going back

**Found by.** A model that tested the core on real clusters.

**How it showed.** A weak save was on two workers. One was dead, and the other's copy was damaged. The job tried the save every
30 s and failed. It was due to go back to its fallback after 47 s, and had not after 200 s.

**Cause.** `choose_save` took any attempt for a job that would soon have another save, and ended its wait. So a wait of over
30 s never ran out. By reading, the same branch dropped an order to `resume --new-realisation`.

**Fix.** `choose_save` changes nothing while the save is not whole and an attempt has yet to give a step. Refusing the tries was
not chosen, since damaged copies may give every chunk between them.

**What failed.** This fix was undone once, because seed 320 of the lasting faults then met
[another bug](paused-replay-hides-its-lack-of-room.md).

**Test.** `WeakSaves.VainTriesToReadOneDoNotPutOffGoingBack`.

**Not changed.** Each vain try counts against the worker that made it. The wait [was also too long](wait-follows-a-slow-start.md)
just after a start: one job waited 95 s where 39 s were due.
