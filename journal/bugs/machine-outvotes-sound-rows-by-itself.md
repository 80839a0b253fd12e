# A faulty machine outvoted sound rows by agreeing with itself

**Found by.** A model that read the rule for the automatic break, and ran its test past the third attempt.

**How it showed.** A machine that always errs the same way replayed steps that a sound one had shown. The job gave those steps
up and went on with the faulty machine, and a lone sound one got the strike. Release 0.3.0 would have paused.

**Cause.** Any two alike replays counted as [a repeat](../after-an-alarm.md), and there were three ways to get both from one machine.
The sound one was away. Or two machines traded pencils, and at the fourth attempt traded them back. Or the sound one had
just crashed, and a restart took any machine without a recent failure before it, suspect or not.

**Fix.** A finding records who had each rank, and only replays with different seatings outvote the shown rows. A lone machine
may still outvote rows of its own, as under `millrace run`. Otherwise the job pauses. A restart takes a suspect only after
those that have merely crashed.

**Test.** `WrongBits.AMachineThat...` and `WrongBits.ASuspectGivesItsPencilToAMachineThatHasJustCrashed`.
