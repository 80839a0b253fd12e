# An alarm cut its worker off from a leader of 0.3.0

**Found by.** A model that flipped a bit in a new worker under an old leader. Never released.

**How it showed.** The job stood for 12 s, and went on with the right bits. The worker stayed `down`, with all its copies.

**Cause.** The leader closed the link at a heartbeat with the phase `wrong_bits`. So the worker never heard that its attempt
was over, and sent that phase again on each new link.

**Fix.** A worker reports the phase `crashed`, with the alarm beside it. An old leader ignores the alarm and goes back to the save.

**Test.** `AttemptRunTest.TellsOfWrongBitsInAPhaseThatEveryLeaderKnows`.
