# Limits of saves that admit a loss

| Limit | Outcome |
| --- | --- |
| After a loss beyond its protection, a job has no older save | Where the latest save is the weaker, it now has [one that always leads to the same results](../fallback-rule.md). Where it is fully protected, no fix is possible: any redundancy has a count of losses that ends it, and an older save would lie on the same workers, so the same four would take both |
| One worker has no redundancy, and two or three survive one or two losses | No fix is possible. With n disks, the loss of all n leaves nothing. Each of them holds a whole copy, which is the most that they allow |
| Losses add up until protection is rebuilt | No fix is possible, since copying takes time. Rebuilding begins after 10 s, and goes on whatever other workers are in trouble |
| `protection` overstates for 12 to 16.5 s after a silent loss, and for unread damage | No fix is possible. A silent machine cannot be told from a slow one without waiting, nor damage be known without reading. Both count as one of the three losses, so the promise holds meanwhile |
| Surviving a rack needs labels, and enough racks | No fix is possible. A program cannot see racks, a quorum must survive in the others, and a rack's data must fit on the rest |
| With full disks, saves commit with less protection, or are put off | Fixed as far as it lost data: the safer save is kept. When it takes the room of the next save, it now [stays on the workers that are down](../bugs/fallback-is-deleted-for-room.md). Steps that were not saved are computed again |
| Recomputed steps may be accepted within a tolerance | Only when no worker has the build that showed them, or the workers lack the memory for its layout. Other arithmetic cannot give the same bits, and the alternative is to wait for good. Since replays go leg by leg, a resize no longer leads to this |
| A job whose shown steps cannot be repeated stays paused, and `--new-realisation` leaves a gap | No fix is possible: those rows can come only from arithmetic that is gone, and the brief asks for a pause rather than other numbers. A change of layout or of `[output]` since a fallback no longer causes it |
| Some stops leave shown steps unsaved | No data is lost. Those steps are computed again, bit for bit, and each stop on that list is one that cannot wait for a save, or that its user has told not to. `cluster down` is the exception, and was left so |
| Saves may be 30 minutes apart, and a loss in a handover restarts from the save | No data is lost, only time. Unsaved steps are computed again and shown once |
| `run` has one worker by default | No fix is possible. All its workers would share one disk, so more copies would survive nothing more |
| A rebuild needs the old build, and follows at most 200 changes | Other arithmetic cannot give the saved bits. Either limit matters only after a loss beyond the `protection` that was shown |
| Attempts without progress are tried again without end | The job says why, and keeps its save. Giving up would turn a passing fault into a stop that needs its user |
| A finished job can pause with its save lost | Its results do not change. They are out of reach after a loss beyond `protection`, and come back with the same checksums or not at all |
