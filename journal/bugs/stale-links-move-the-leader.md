# Stale links move the leader to one that reaches fewer workers

**Found by.** A model that tested the coordinators' fixes.

**How it showed.** After a power cut of the workers and a partial partition, a running job lost two sound workers. 0.4.0 did not.

**Cause.** A follower counted its open links. Those are idle, so TCP takes 150 s or more to find that the other end has gone.

**Fix.** While its count would let it take over, a follower sends an echo down each link every 3 s, and counts only those that return it.
Counting the workers by name would not do: a worker that is now cut off makes no new link to replace its old one.

**Test.** `test_links_from_before_a_power_cut_do_not_win_the_lead`.

**Cost.** One more kind of frame in protocol 3. None is sent while every worker reaches the leader.
