# A full disk went unreported, and cost a coordinator its place

**Found by.** A model that tested the coordinators and the operator's procedures from outside.

**How it showed.** `nodes` gave no cause. Its sound data was dropped, and with one other down there was no quorum.

**Cause.** Three early exits of etcd counted as damage, and nothing looked at the room.

**Fix.** Greetings say when a disk has under 66 MB, which etcd needs for a log file, or when a write has hung for 10 s.
Exits on a full disk do not count.

**Test.** `test_a_full_disk_is_named_and_costs_a_coordinator_nothing` in `tests/system/test_sick_coordinators.py`.

**Cost.** None.
