# A part got a later save than one whose end went unheard

**Found by.** A model that tested the fix for [parts that began again](parts-that-begin-again-are-of-two-saves.md) from outside.
0.2.0 has it too.

**How it showed.** Part 2 finished while cut off, and exited 0. Part 1 failed. Run again alone, it exited 0 with a later save, and
`check` rejected the field.

**Cause.** The leader never heard that part 2 was done, and forgot it once its hold had lapsed. The command ignored that its report
had failed. A report that came late was answered as if it had counted.

**Fix.** A part exits 0 only once the leader has counted it. It waits for a leader as long as it would for data. The leader answers
404 if it has forgotten the part and the transfer is no longer of its save, or if that save has gone. The part then exits 1, and
keeps its note of a failed try.

I weighed taking every silent part for one that may be done, and did not build it. The leader cannot tell those from parts that
were killed, so two silent parts would refuse each other, and one that was killed yesterday would refuse today's export.

**Test.** `test_a_part_fails_beside_one_of_a_later_save_if_its_end_went_unheard`, and
`Transfers.APartThatWasForgottenIsNotCountedAsDoneThoughItsSaveIsStillThere`. The first replaces the test that was expected to fail,
whose relay made up an answer of 200 to the report. No network does that. The new relay drops the report, and the test holds that
the two parts do not both exit 0, and that running the failed one again mends the field.

**Cost.** A part that is cut off as it ends waits up to ten minutes, and may have to be run again though its files are whole. The
commands of 0.2.0 still ignore the answer.
