# A link's handler reads a line that is gone

**Found by.** CI, where `LeaderLineTest.KeepsItsPlaceInTheQueueOfABusyCoordinator` died of a segmentation fault after its last assertion. It had passed every run before.

**Cause.** A link's handlers run on the network's thread, and post their work to the worker's inbox. They found the inbox through the `LeaderLine`, which is destroyed before
the network. The test's listener closed in between, and the handler read a stack frame that had been reused. A worker has the same order when it exits, but its memory is
still untouched then.

**Fix.** The handlers hold the inbox itself, which outlives the network. Those of `TreeLinks` had the same fault.

**Test.** AddressSanitizer shows it in that test at the first run, but only with `ASAN_OPTIONS=detect_stack_use_after_return=1`, which GCC 12 leaves off.
With it, the unit tests of the other layers that use threads and sockets showed no more of the kind.
