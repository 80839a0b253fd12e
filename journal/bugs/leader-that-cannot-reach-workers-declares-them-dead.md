# A leader whose packets were rejected took live workers for dead

**Found by.** A model that tested the queue and stuck jobs from outside.

**How it showed.** A firewall on the leader's machine rejected its packets to the workers. It recorded that their
processes had ended, and rolled the job back.

**Cause.** A refused probe from the leader alone counted as proof of a crash.

**Fix.** The leader first asks the coordinators that answer it to open the same port (`SecondOpinion`, `/peer/reach`).
If one can, the worker is merely silent, and another coordinator takes over as it does when packets are dropped. A lone
coordinator has nobody to ask, nor has one whose peers are of an earlier release.

**Test.** `test_workers_that_refuse_only_the_leader_are_not_taken_for_dead` in `tests/system/test_queue_refusals.py`.
Its first stand-in for the firewall failed only sends, and the old build passed, since a link closes on a failed read.

**Cost.** A crash is noticed one request to the peers later, and up to 2 s later if a peer has just frozen.
