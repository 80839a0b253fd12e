# Callers at both ports took a coordinator's last descriptors

**Found by.** A run of the system tests on a busy machine, in which `test_callers_cannot_take_the_descriptors_that_the_records_need` failed.

**How it showed.** With a limit of 256 open files and 300 callers at each port, the coordinator could not reach its etcd, and lost its term.

**Cause.** Clients were admitted until only the records' reserve was left, but workers' links by their number alone. The test called at
the workers' port first, and passed unless the thread for clients overtook the other.

**Fix.** Both ports keep out of the reserve. Clients get at most half of the limit, so that they cannot keep all workers out.

**Test.** That test now takes both orders, and waits for each port to be full. `[clients first]` failed twice of twice before.

**Cost.** Under a limit below 4,000 files, a coordinator admits fewer clients at once.
