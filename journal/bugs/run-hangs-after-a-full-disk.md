# A run waited for ever after its disk had been full

**Found by.** A model that tested the coordinators and the operator's procedures from outside.

**How it showed.** Its coordinator had exited, and nothing started it again.

**Cause.** Ten early exits of etcd end a lone coordinator, whatever their cause.

**Fix.** Exits on a full disk do not count, so it goes on when there is room.

**Test.** `test_a_full_disk_is_named_and_costs_a_coordinator_nothing[1]` in `tests/system/test_sick_coordinators.py`.

**Cost.** None.
