# The two ends of a bad link were blamed in turn

**Found by.** Seed 10 of the queue's schedules, after a change to the model's timing. The first guess, that the new choice of the quickest
machines picked the pair, was wrong: every one of those crews was all the workers that the job could have.

**How it showed.** A job went on without one end of a cut link, saved, and grew back. It did so twice within 150 s, and each time lost two attempts
and waited 22 s for a save. It took no step in the last 30 s.

**Cause.** Both ends accuse each other. The tie went to whoever was suspected since the last save, or was still doubted. But a job grows only at a save, and only
on workers that are no longer doubted, so both were forgotten by then. The blame went to either end, and each one's doubt grew half as fast as it should.

**Fix.** The tie goes to the one with more demerits. They weigh less than one report or one earlier suspicion, so evidence still comes first.
With a link cut for 600 s, a job on four workers now loses 6 attempts to it, not 10, and takes 1,394 steps, not 1,203.

**Test.** `Blame.TheEndsOfABadLinkAreNotBlamedInTurn`.

**Cost.** None. Each try at growing back over such a link still costs two attempts.
