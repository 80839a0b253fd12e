# Workers shunned relays that were slow to shake hands

**Found by.** A model that ran 5,000 simulated workers on five busy cores.

**How it showed.** The leader sent 140 to 190 MB for each save, in place of 9, and its memory more than doubled.

**Cause.** A worker sent its next report to a new relay at once, and gave it 1 s, handshake included. Thousands missed that
as they joined. Each miss doubled the wait, up to five minutes, and meanwhile the leader sent each of them the sheet.

**Fix.** A worker stays where it is until the new relay has greeted it, so a try risks nothing, and the longest wait is 40 s.
In the largest clusters a relay may be silent for 2 s.

**Test.** `Relays.NoReportIsSentToOneThatIsStillOutOfReach`.

**Left.** Relays that stall for longer still lose their workers, and a new attempt then costs the leader a sheet for each.
