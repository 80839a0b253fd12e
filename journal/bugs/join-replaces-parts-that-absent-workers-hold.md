# Joined records took the place of parts that were safer

**Found by.** The simulation's schedules of output, with new seeds (12000074).

**Cause.** A join was weighed against its parts' manifests. While most workers are away, a repair moves the parts to the rest, and
leaves the absent copies out of the manifest. So a join on three workers replaced parts that would have survived the loss of all three.

**Fix.** A part with former holders goes only for a join that is as safe as the listed workers could make it. No release had joins.

**Test.** `UnconfirmedCopies.RecordsStayUntilTheirJoinIsAsSafeAsAbsentWorkersMakeThem`.
