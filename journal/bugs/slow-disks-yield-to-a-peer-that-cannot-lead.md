# Slow coordinators yielded to one that could not lead

**Found by.** A model that tested the coordinators and the operator's procedures from outside.

**How it showed.** There was a quorum, but never a leader.

**Cause.** A slow leader resigned whenever another's last writes had been faster, even if that one's etcd was dead.

**Fix.** Nobody resigns. A much faster coordinator that has a quorum and no trouble claims the leadership, at most once
a minute.

**Test.** `test_slow_disks_lead_if_the_fast_one_cannot_and_otherwise_it_does` in
`tests/system/test_sick_coordinators.py`.

**Cost.** None.
