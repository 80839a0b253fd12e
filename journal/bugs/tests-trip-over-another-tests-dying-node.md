# A test that kills a node could trip over another test's dying one

**Who found it.** A whole run of the system tests on a busy machine, once. The traceback was lost, so the cause below was
found by reading, and is the likeliest one, not a certain one.

**How it showed.** `test_a_leader_that_is_still_reading_the_records_is_not_deposed` failed a second after `cluster up`, and
passed alone.

**Cause.** In the tests, not in the product. `Nodes.groups` listed every millrace node on the machine and then resolved
`/proc/PID/cwd` for each. If one had ended in between and was not yet reaped, the link was there but could not be read, and
`Path.resolve` raised. A zombie made for the purpose gives that exception every time.

**Fix.** The working folder is taken from the listing, which reads it once and passes over processes that have gone. Five tests
listed a node's children by its threads, and three of them had the same race with a thread that ends. All now use `children_of`.

**Wrong guess.** That a coordinator's `pid` was still null in `nodes`. That test never reads it.

**Test and cost.** No test of its own, since it is a fixture. No cost.

**Another of its kind.** `test_two_that_have_moved_with_their_records_outlive_the_thirds_disk` once killed a second coordinator
while the first had only just been started with an empty disk. The leader still had the greeting of the process that had been
killed half a second before, so `Nodes.wait_for_all` had returned at once. It now waits for a greeting from a living process. The
product is not at fault: a crash cannot be known before the next greeting fails.
