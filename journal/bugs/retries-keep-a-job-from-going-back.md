# A job's own retries keep it from going back (open)

**Found by.** A model that tested the core on real clusters.

**How it showed.** A weak save was on two workers. One was dead, and the other's copy was damaged. The job tried the save every
30 s and failed. It was due to go back to its fallback after 47 s, and had not after 200 s.

**Cause.** `choose_save` took any attempt for a job that would soon have another save, and ended its wait. So a wait of over
30 s never ran out. By reading, the same branch dropped an order to `resume --new-realisation`.

**Tried.** `choose_save` returned at once while the save was not whole and an attempt had yet to give a step. The job on real
workers then went back after 54 s. But with that, seed 320 of the lasting faults meets another bug, that of
[seed 7000728](../leads/saves.md): a job that has gone back, and has no room anywhere, never completes a `pause`. That must be
mended first. Refusing the tries was not chosen, since damaged copies may give every chunk between them.

**Test.** `WeakSaves.KnownIssueVainTriesToReadOnePutOffGoingBack` is expected to fail.

**Also.** Each vain try counts against the worker that made it. The wait is reckoned from the latest time for a step, which
just after a start is that of the first step alone: one job waited 95 s where 39 s were due.
