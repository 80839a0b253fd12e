# `resize` took the workers that the head waited for

**Found by.** A model that tested the queue and stuck jobs from outside.

**How it showed.** A running job was resized from one worker to three, took the idle ones, and never gave them back.

**Cause.** A job that has just stopped starts again before the queue is served, with as many workers as it wants.

**Fix.** One that needs more than it had takes its turn in the queue if any job waits. Any other planned restart takes
more only where growing would be allowed: if no waiting job could run beside it, and not the workers of a job that has
lost a machine.

**Test.** `ResizingIsNoWayPastTheHead` and `AJobDoesNotGrowOntoTheWorkersOfOneThatLostAMachine` in
`tests/unit/leader/standing_test.cpp`.

**Cost.** A resized job may wait in the queue, or stay small, beside workers that another job is to have.
