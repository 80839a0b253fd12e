# A leader that died just after a start took the workers' word with it

**Found by.** `test_a_change_of_leader_needs_no_worker`, which failed once in CI after many passes.

**How it showed.** The leader and the only worker were killed. The next leader waited for that worker, as if all coordinators had
just started. Nothing was lost or shown wrongly, but `status` had no answer.

**Cause.** That the workers have vouched for the records reached the followers only by polling: the leader's own poll, a greeting and the
follower's poll, up to 0.4 s in all. The leader answers clients at once, and a small job now ends within that time. A kill straight after
`submit` met the window in 9 trials of 12.

**Fix.** The news travels with the commits. An unvouched coordinator has a random number in its greeting. A vouched leader puts those numbers in
the head of each commit, and a coordinator that reads its own knows that the head was written since it started. The store's format is 4.

A plain flag in the head would not do, since a backup would have it too. Holding back the leader's answers until the followers have heard would
delay every start, and stop a leader whose greetings are cut while its etcd has a quorum. Greeting more often only narrows the window.

**Test.** `test_nor_does_one_just_after_the_first_commit`.
