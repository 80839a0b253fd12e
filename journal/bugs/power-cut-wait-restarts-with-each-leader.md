# After a power cut, the wait for workers started again with each leader

**Found by.** A model that tested the fixes to the coordinators from outside.

**How it showed.** With three coordinators and one of four workers back, commands were answered after 30 s, not 10. 0.2.0 does the same.

**Cause.** A leader that listens gives no orders, so its workers go on calling the followers too. Those took it for cut off
after 6 s, and each new leader waited anew.

**Fix.** Its greeting says that it listens, and it is then replaced only by one that hears more workers than it does.

**Test.** `test_a_job_outlives_three_workers_and_a_coordinator_that_a_power_cut_takes` asks that nobody took over, and
`Backlog.ALeaderThatListensIsTakenForCutOffOnlyIfItHearsFewer`.

With one coordinator still down it takes 20 s, as the manual now says. The other two first wait 10 s for workers that know
their disks' ages, and only then have a leader. The two waits are separate defences, and were left so.

**Cost.** None.
